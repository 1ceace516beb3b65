#include "cluster/reads/no_op_versions.h"

#include <gmock/gmock.h>

#include "cluster/slot/no_op_log.h"
#include "forest/forest.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

constexpr uint64_t kSlotCount = 3;

// The update with version v deletes link v, and is a no-op if v is a multiple of 7.
bool IsNoOp(uint64_t version) { return version % 7 == 0; }

EpochHistory MakeHistory(uint64_t first_version, uint64_t last_version) {
  EpochHistory history(*Forest::Build({}, Epoch(1), Version(first_version))->GetView(),
                       {.history_bytes = 1 << 20});
  for (uint64_t version = first_version + 1; version <= last_version; ++version) {
    std::string encoded_updates;
    AppendEncodedUpdate(Update::MakeDelete(LinkId(version)), encoded_updates);
    history.AddUpdates({Version(version - 1), Version(version), std::move(encoded_updates)});
  }
  return history;
}

// Each slot has applied the versions 1 to `last_version` as one batch.
wire::SlotQueryResult MakeSlotResults(uint64_t last_version) {
  wire::SlotQueryResult result;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    std::vector<uint32_t> indexes;
    uint32_t update_count = 0;
    for (uint64_t version = 1; version <= last_version; ++version) {
      if (GetSlot(LinkId(version), kSlotCount) != slot) continue;
      if (IsNoOp(version)) indexes.push_back(update_count);
      ++update_count;
    }
    NoOpLog log;
    log.AddBatch(Version(0), Version(last_version), update_count, std::move(indexes));
    wire::SlotQueryResult::Slot& slot_result = *result.add_slots();
    slot_result.set_slot(slot);
    log.FillResult({Version(1), Version(last_version)}, slot_result);
  }
  return result;
}

TEST(NoOpVersionsTest, ConvertsABatchThatStartsBeforeTheHistory) {
  for (uint64_t first_version = 0; first_version < 60; ++first_version) {
    NoOpVersions no_ops =
        FindNoOpVersions(MakeSlotResults(80), MakeHistory(first_version, 90), Version(60));
    std::erase_if(no_ops.versions, [](Version version) { return version > Version(60); });
    std::vector<Version> expected_versions;
    for (uint64_t version = first_version + 1; version <= 60; ++version) {
      if (IsNoOp(version)) expected_versions.emplace_back(version);
    }
    EXPECT_FALSE(no_ops.is_history_behind);
    EXPECT_EQ(no_ops.first_version, Version(first_version + 1));
    EXPECT_EQ(no_ops.versions, expected_versions) << "first_version=" << first_version;
  }
}

TEST(NoOpVersionsTest, ReportsAHistoryThatHasNeitherEndOfABatch) {
  EXPECT_TRUE(
      FindNoOpVersions(MakeSlotResults(80), MakeHistory(20, 70), Version(60)).is_history_behind);
}

}  // namespace
}  // namespace spantree
