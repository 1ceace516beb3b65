#include <gmock/gmock.h>

#include "cluster/query/catch_up.h"
#include "cluster/query/no_op_query.h"
#include "cluster/slot/no_op_log.h"
#include "forest/forest.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

constexpr uint32_t kSlotCount = 3;

// The update with version v deletes link v, and is a no-op if v is a multiple of 7.
bool IsNoOp(uint64_t version) { return version % 7 == 0; }

// The origin has retained one epoch for each version in (first_version, last_version].
SnapshotContext MakeContext(uint64_t first_version, uint64_t last_version) {
  const auto epochs = std::make_shared<CommittedEpochs>(Version(first_version));
  for (uint64_t version = first_version + 1; version <= last_version; ++version) {
    CommittedEpoch epoch{Epoch(version)};
    epoch.change.set_from_version(version - 1);
    epoch.change.set_version(version);
    std::string encoded_updates;
    AppendEncodedUpdate(Update::MakeDelete(LinkId(version)), encoded_updates);
    epoch.updates = {std::make_shared<const UpdateRecord>(
        UpdateRecord{Version(version - 1), Version(version), std::move(encoded_updates)})};
    epochs->AddEpoch(std::make_shared<const CommittedEpoch>(std::move(epoch)));
  }
  SnapshotContext context{Forest::Build({}, Epoch(last_version), Version(last_version))->GetView(),
                          epochs};
  for (uint32_t index = 0; index < kSlotCount; ++index)
    context.slots.emplace_back(index, kSlotCount);
  return context;
}

// Each slot has applied the versions 1 to `last_version` as one batch.
std::string MakeSlotOutputs(uint64_t last_version) {
  wire::NoOpReport report;
  for (uint32_t index = 0; index < kSlotCount; ++index) {
    const Slot slot(index, kSlotCount);
    std::vector<uint32_t> indexes;
    uint32_t update_count = 0;
    for (uint64_t version = 1; version <= last_version; ++version) {
      if (!slot.ContainsLink(LinkId(version))) continue;
      if (IsNoOp(version)) indexes.push_back(update_count);
      ++update_count;
    }
    NoOpLog log;
    log.AddBatch(Version(0), Version(last_version), update_count, std::move(indexes));
    wire::NoOpReport::Slot& slot_report = *report.add_slots();
    slot_report.set_slot(slot.value);
    log.FillResult({Version(1), Version(last_version)}, slot_report);
  }
  return report.SerializeAsString();
}

TEST(NoOpVersionsTest, ConvertsABatchThatStartsBeforeTheHistory) {
  for (uint64_t first_version = 0; first_version < 60; ++first_version) {
    SCOPED_TRACE(fmt::format("first_version={}", first_version));
    const SnapshotContext context = MakeContext(first_version, 90);
    NoOpVersionsQuery query({Version(1), Version(60)});
    ASSERT_TRUE(query.StartQuery(context));
    ASSERT_FALSE(query.ContinueQuery(context, MakeSlotOutputs(80)));
    std::vector<Version> expected_versions;
    for (uint64_t version = first_version + 1; version <= 60; ++version) {
      if (IsNoOp(version)) expected_versions.emplace_back(version);
    }
    const auto result = query.GetResult(NoOpsQuery{{Version(first_version + 1), Version(60)}});
    ASSERT_TRUE(result);
    EXPECT_EQ(result->no_op_versions, expected_versions);
    if (first_version == 0) continue;
    const auto older_result = query.GetResult(NoOpsQuery{{Version(first_version), Version(60)}});
    ASSERT_FALSE(older_result);
    EXPECT_EQ(older_result.error().code, wire::HISTORY_TRUNCATED);
  }
}

// The slot is then not covered, so the query starts again with a later view.
TEST(NoOpVersionsTest, ReportsAHistoryThatHasNeitherEndOfABatch) {
  wire::SlotReply::Replica replica;
  replica.set_slot(Slot(0, kSlotCount).value);
  replica.mutable_snapshot()->set_version(80);
  const auto count_targets = [&](const SnapshotContext& context) {
    const auto task = NoOpVersionsQuery({Version(21), Version(60)}).StartQuery(context);
    return BuildTaskRequest(context, task.value(), {&replica, 1}, /*has_labels=*/false)
        .targets_size();
  };
  EXPECT_EQ(count_targets(MakeContext(20, 70)), 0);
  EXPECT_EQ(count_targets(MakeContext(20, 80)), 1);
}

}  // namespace
}  // namespace spantree
