// Competing writers of one feed under seeded faults. Record N puts link N, and the offset is the
// number of stored records, so the offset at each version must equal that version.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "log/job_table.h"
#include "log/log_cluster.h"

namespace spantree {
namespace {

class SourceFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Writer {
    SessionId session;
    uint64_t record_count = 0;
    uint64_t last_sequence = 0;
  };

  // Includes the records that were stored after the offset.
  Result<uint64_t> FetchOffset(const wire::CatalogRequest& request) {
    const auto reply = cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request));
    if (!reply) return reply.error();
    const SourceState source = DecodeSources(*reply).at(0);
    return std::stoul(source.offset.value_or("0")) + source.updates_after_offset;
  }

  bool TryAddWriter() {
    const Result<SessionId> session = cluster.CreateSession();
    if (!session) return false;
    wire::CatalogRequest request;
    request.mutable_start_job()->set_source_name("feed");
    request.mutable_start_job()->set_session(session->value);
    const Result<uint64_t> offset = FetchOffset(request);
    if (!offset) return false;
    EXPECT_GE(*offset, highest_offset);
    highest_offset = *offset;
    writers.push_back({*session, *offset});
    return true;
  }

  void StartWrite(Writer& writer) {
    WriteRequest request = MakeWrite(writer.record_count, random() % 4);
    writer.record_count += request.update_count;
    request.session = writer.session;
    request.sequence = ++writer.last_sequence;
    if (request.update_count == 0 || random() % 2 == 0) {
      request.source_offset = std::to_string(writer.record_count);
    }
    cluster.StartWrite(std::move(request));
    cluster.world().RunFor(Duration(random() % 300));
  }

  void InjectFault() {
    sim::Machine& machine = cluster.GetMachine(random() % 3);
    switch (random() % 4) {
      case 0:
        return cluster.RestartAll();
      case 1:
        machine.Crash();
        return machine.Start();
      case 2:
        machine.Pause();
        cluster.world().RunFor(std::chrono::milliseconds(random() % 2000));
        TryAddWriter();
        return machine.Resume();
      default:
        TryAddWriter();
    }
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs(), GetParam()};
  std::mt19937_64 random{GetParam()};
  std::vector<Writer> writers;
  uint64_t highest_offset = 0;
};

TEST_P(SourceFaultTest, FencedWritersNeitherRepeatNorSkipARecord) {
  for (int round = 0; round < 20; ++round) {
    TryAddWriter();
    // The two previous writers continue, as if they had not noticed their successor.
    for (int write_index = 0; write_index < 12; ++write_index) {
      StartWrite(writers.at(writers.size() - 1 - random() % std::min<size_t>(3, writers.size())));
    }
    InjectFault();
    cluster.WaitUntilSettled();
    wire::CatalogRequest query;
    query.mutable_find_sources()->set_at_version(highest_offset);
    query.mutable_find_sources()->set_query_id(random());
    EXPECT_EQ(FetchOffset(query).value(), highest_offset);
  }
  ASSERT_TRUE(TryAddWriter());
  std::vector<uint64_t> expected_ids(highest_offset);
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  EXPECT_GT(expected_ids.size(), 30);
  EXPECT_EQ(cluster.ReadLinkIds(), expected_ids);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SourceFaultTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace spantree
