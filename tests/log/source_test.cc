// Sources, and the single log entry of a write.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "log/catalog_fixture.h"
#include "log/job_table.h"
#include "raft/entry.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SourceTest : public CatalogTest {
 protected:
  Result<wire::CatalogReply> TryOpenSource(const std::string& name, SessionId id) {
    wire::CatalogRequest request;
    request.mutable_start_job()->set_source_name(name);
    request.mutable_start_job()->set_session(id.value);
    return CallCatalog(request);
  }
  SourceState OpenSource(const std::string& name = "feed") {
    session = cluster.CreateSession().value();
    return DecodeSources(TryOpenSource(name, session).value()).at(0);
  }
  std::optional<wire::ErrorCode> DeleteSource(SessionId id) {
    wire::CatalogRequest request;
    request.mutable_delete_source()->set_source_name("feed");
    request.mutable_delete_source()->set_session(id.value);
    return GetErrorCode(CallCatalog(request));
  }
  Result<wire::CatalogReply> FindSources(std::optional<uint64_t> version = std::nullopt) {
    wire::CatalogRequest request;
    wire::SourceQuery& query = *request.mutable_find_sources();
    if (version) query.set_at_version(*version);
    query.set_query_id(++query_count);
    return CallCatalog(request);
  }
  // Each element is "name=offset+updates_after_offset".
  std::vector<std::string> DescribeSources(std::optional<uint64_t> version = std::nullopt) {
    std::vector<std::string> texts;
    for (const SourceState& source : DecodeSources(FindSources(version).value())) {
      texts.push_back(fmt::format("{}={}+{}", source.name, source.offset.value_or(""),
                                  source.updates_after_offset));
    }
    return texts;
  }
  WriteRequest MakeSourceWrite(uint64_t sequence, uint32_t update_count,
                               std::optional<std::string> offset,
                               uint64_t first_link_id = 1) const {
    WriteRequest request = MakeWrite(first_link_id, update_count);
    request.session = session;
    request.sequence = sequence;
    request.source_offset = std::move(offset);
    return request;
  }

  uint64_t query_count = 0;
};

TEST_F(SourceTest, WriteWithNamesConflictChecksumAndOffsetIsOneEntry) {
  const SessionId guarded_session = cluster.CreateSession().value();
  wire::CatalogRequest guard;
  guard.mutable_guard_link_ids()->set_session(guarded_session.value);
  guard.mutable_guard_link_ids()->set_first_link_id(1);
  ASSERT_TRUE(CallCatalog(guard));
  OpenSource();
  cluster.WaitUntilSettled();
  std::set<LogIndex> indexes;
  cluster.network().SetFilter([&](const sim::Envelope& envelope) {
    for (const wire::LogEntry& entry : envelope.message.log().raft().append_request().entries()) {
      if (!entry.payload().empty()) indexes.insert(DecodeStruct<EntryHeader>(entry.header()).index);
    }
    return sim::Verdict::kDeliver;
  });
  WriteRequest request = MakeSourceWrite(1, 2, "a");
  request.site_names = "Aachen\n";
  request.job_checksum = 11;
  ASSERT_TRUE(cluster.Write(request));
  cluster.network().SetFilter(nullptr);
  EXPECT_EQ(indexes.size(), 1);

  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(cluster.Write(request).value(), MakeRange(1, 2));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
  EXPECT_EQ(FindAllNames().value().site_names(), "Aachen\n");
  EXPECT_EQ(FindSources().value().sources(0).checksum(), 11);
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=a+0"));
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(guarded_session, 1))), wire::CONFLICT);
}

TEST_F(SourceTest, PipelinedWritesAndTheirRetriesKeepTheOrderOfOffsets) {
  EXPECT_EQ(OpenSource().offset, std::nullopt);
  const auto third = cluster.StartWrite(MakeSourceWrite(3, 3, std::nullopt));
  const auto second = cluster.StartWrite(MakeSourceWrite(2, 0, "b"));
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=+0"));
  EXPECT_EQ(cluster.Write(MakeSourceWrite(1, 2, "a")).value(), MakeRange(1, 2));
  EXPECT_EQ(cluster.WaitForResult(second).value(), VersionRange());
  EXPECT_EQ(cluster.WaitForResult(third).value(), MakeRange(3, 5));

  EXPECT_EQ(cluster.Write(MakeSourceWrite(2, 0, "b")).value(), VersionRange());
  EXPECT_EQ(cluster.Write(MakeSourceWrite(1, 2, "a")).value(), MakeRange(1, 2));
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSourceWrite(1, 2, "c"))), wire::SEQUENCE_CONFLICT);
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=b+3"));
}

TEST_F(SourceTest, OffsetNeedsASource) {
  ResumeJob(0);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSourceWrite(1, 1, "a"))), wire::INVALID_ARGUMENT);
  EXPECT_EQ(GetErrorCode(TryOpenSource("feed", session)), wire::INVALID_ARGUMENT);
  EXPECT_THAT(DescribeSources(), IsEmpty());
}

TEST_F(SourceTest, DelayedRequestsOfPredecessorsHaveNoEffect) {
  const SessionId oldest_session = cluster.CreateSession().value();
  OpenSource();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 1, "a")));
  const WriteRequest delayed_write = MakeSourceWrite(2, 1, "b");
  EXPECT_EQ(OpenSource().offset, "a");
  EXPECT_EQ(GetErrorCode(cluster.Write(delayed_write)), wire::SESSION_EXPIRED);
  EXPECT_EQ(GetErrorCode(TryOpenSource("feed", oldest_session)), wire::CONFLICT);
  EXPECT_EQ(DeleteSource(oldest_session), wire::CONFLICT);
  EXPECT_EQ(cluster.Write(MakeSourceWrite(1, 1, "c")).value(), MakeRange(2, 2));
}

TEST_F(SourceTest, DeletionFencesTheWriterAndItsCopySparesALaterSource) {
  const SessionId early_deletion = cluster.CreateSession().value();
  EXPECT_EQ(DeleteSource(early_deletion), wire::NOT_FOUND);
  OpenSource();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 1, "a")));
  const SessionId deletion = cluster.CreateSession().value();
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(DeleteSource(deletion), std::nullopt);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSourceWrite(2, 1, {}))), wire::SESSION_EXPIRED);
  EXPECT_EQ(OpenSource().offset, std::nullopt);
  EXPECT_EQ(DeleteSource(early_deletion), wire::SESSION_EXPIRED);
  EXPECT_EQ(DeleteSource(deletion), wire::SESSION_EXPIRED);
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=+0"));
}

TEST_F(SourceTest, OffsetsSurviveFinishExpiryTruncationAndEmptiedDisks) {
  OpenSource("finished");
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 2, std::nullopt)));
  wire::CatalogRequest finish;
  finish.set_finish_job_of_session(session.value);
  ASSERT_TRUE(CallCatalog(finish));
  OpenSource();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 5, "a")));
  cluster.world().RunFor(LogOptions().session_timeout + std::chrono::seconds(2));
  ASSERT_EQ(cluster.GetService(cluster.WaitForLeader()).GetStatus().session_count, 0);
  cluster.TruncateAll();
  for (const NodeId member : cluster.members()) {
    cluster.GetMachine(member).Crash();
    cluster.GetMachine(member).disk().Erase();
    cluster.GetMachine(member).Start();
    cluster.WaitUntilSettled();
  }
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=a+0", "finished=+2"));
}

TEST_F(SourceTest, SourceBeyondTheLimitIsRefused) {
  OpenSource();
  for (size_t index = 1; index < kMaxSourceCount; ++index) OpenSource(std::to_string(index));
  const SessionId refused_session = cluster.CreateSession().value();
  EXPECT_EQ(GetErrorCode(TryOpenSource("extra", refused_session)), wire::TOO_LARGE);
  EXPECT_EQ(OpenSource().name, "feed");
  EXPECT_EQ(ResumeJob(7), 0);
  ASSERT_EQ(DeleteSource(cluster.CreateSession().value()), std::nullopt);
  EXPECT_TRUE(TryOpenSource("extra", refused_session));
  EXPECT_EQ(DescribeSources().size(), kMaxSourceCount);
}

TEST_F(SourceTest, QueryAtAVersionReturnsTheLastOffsetAtThatVersion) {
  OpenSource();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 2, "a")));
  cluster.TruncateAll();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(2, 2, "b")));
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(3, 0, "c")));
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(4, 1, std::nullopt)));
  OpenSource("later");
  EXPECT_THAT(DescribeSources(2), ElementsAre("feed=a+0"));
  EXPECT_THAT(DescribeSources(4), ElementsAre("feed=c+0"));
  EXPECT_THAT(DescribeSources(5), ElementsAre("feed=c+1", "later=+0"));
  for (const uint64_t version : {0, 3, 6}) {
    EXPECT_EQ(GetErrorCode(FindSources(version)), wire::HISTORY_TRUNCATED) << version;
  }
}

TEST_F(SourceTest, RetryOfAQueryAtAVersionGetsTheResultOfASlowReplay) {
  OpenSource();
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(1, 2, "a")));
  cluster.WaitUntilSettled();
  // For the caller, a lost reply equals one that follows its timeout.
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    return envelope.message.log().has_catalog_reply() ? sim::Verdict::kDrop
                                                      : sim::Verdict::kDeliver;
  });
  EXPECT_FALSE(FindSources(2));
  cluster.network().SetFilter(nullptr);
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(2, 0, "b")));
  --query_count;
  EXPECT_THAT(DescribeSources(2), ElementsAre("feed=a+0"));
  EXPECT_THAT(DescribeSources(2), ElementsAre("feed=b+0"));
}

TEST_F(SourceTest, ReplayOfManyEntriesAppliesEachOnce) {
  constexpr uint64_t kWriteCount = 33'000;  // More than one step of the replay.
  OpenSource();
  for (uint64_t sequence = 1; sequence <= kWriteCount; ++sequence) {
    const auto write = cluster.StartWrite(MakeSourceWrite(sequence, 1, std::nullopt));
    if (sequence % 25 == 0) {
      ASSERT_TRUE(cluster.WaitForResult(write));
    }
  }
  EXPECT_THAT(DescribeSources(kWriteCount - 1), ElementsAre("feed=+32999"));
}

TEST_F(SourceTest, OffsetsCountAsMemoryOfTheLogUntilTheirTruncation) {
  const auto get_byte_count = [&] {
    return cluster.GetService(cluster.WaitUntilSettled()).GetStatus().entry_header_bytes;
  };
  OpenSource();
  for (uint64_t sequence = 1; sequence <= 50; ++sequence) {
    ASSERT_TRUE(cluster.Write(MakeSourceWrite(sequence, 1, std::string(1000, 'a'))));
  }
  EXPECT_GT(get_byte_count(), 50'000);
  cluster.RestartAll();
  EXPECT_GT(get_byte_count(), 50'000);
  cluster.TruncateAll();
  EXPECT_LT(get_byte_count(), 2000);
}

TEST_F(SourceTest, LinearizableReadsIncludeTheUpdatesOfAReturnedOffset) {
  cluster.options().acknowledges_before_epoch = false;
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  OpenSource();
  cluster.StartWrite(MakeSourceWrite(1, 2, "a"));
  cluster.world().RunFor(std::chrono::milliseconds(100));
  EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(0));
  // No offset is returned before the epoch of its updates.
  ASSERT_EQ(GetErrorCode(FindSources()), wire::UNAVAILABLE);
  ASSERT_TRUE(cluster.CommitDelta(1, 2));
  ASSERT_THAT(DescribeSources(), ElementsAre("feed=a+0"));
  EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(2));
  cluster.StartWrite(MakeSourceWrite(2, 3, "b"));
  cluster.world().RunFor(std::chrono::milliseconds(100));
  ASSERT_EQ(GetErrorCode(TryOpenSource("feed", cluster.CreateSession().value())),
            wire::OUTCOME_UNKNOWN);
  ASSERT_TRUE(cluster.CommitDelta(2, 5));
  ASSERT_EQ(OpenSource().offset, "b");
  EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(5));
}

TEST_F(SourceTest, NoOffsetIsReturnedBetweenTheEndOfABulkRunAndItsEpoch) {
  OpenSource();
  WriteRequest staged_write = MakeSourceWrite(1, 2, "a");
  staged_write.bulk_role = BulkRole::kContinuation;
  ASSERT_TRUE(cluster.Write(staged_write));
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=a+0"));
  ASSERT_TRUE(cluster.Write(MakeSourceWrite(2, 3, "b")));
  EXPECT_EQ(GetErrorCode(FindSources()), wire::OVERLOADED);
  EXPECT_EQ(GetErrorCode(TryOpenSource("feed", cluster.CreateSession().value())), wire::OVERLOADED);
  ASSERT_TRUE(cluster.CommitDelta(1, 2));
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=b+0"));
  EXPECT_EQ(OpenSource().offset, "b");
}

TEST_F(SourceTest, DeposedLeaderReportsNoOffset) {
  OpenSource();
  cluster.IsolateWithNewClient(cluster.WaitForLeader());
  EXPECT_FALSE(FindSources());
  EXPECT_FALSE(FindSources(0));
}

TEST_F(SourceTest, RestoredSourcesAreUnavailableUntilTheRestoreIsComplete) {
  OpenSource();
  const WriteRequest early_write = MakeSourceWrite(1, 1, "early");
  session = cluster.CreateSession().value();
  wire::Restore restore;
  restore.set_base_version(100);
  restore.set_update_count(2);
  restore.set_session(session.value);
  *restore.add_sources() = EncodeSource({"feed", "a", 3});
  *restore.add_sources() = EncodeSource({"other", "b"});
  ASSERT_TRUE(
      cluster.WaitForResult(cluster.StartCall<wire::Restore>(&LogClient::StartRestore, restore)));
  EXPECT_EQ(GetErrorCode(FindSources()), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(TryOpenSource("feed", cluster.CreateSession().value())),
            wire::UNAVAILABLE);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 2)));
  EXPECT_EQ(GetErrorCode(cluster.Write(early_write)), wire::SESSION_EXPIRED);
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_THAT(DescribeSources(), ElementsAre("feed=a+3", "other=b+0"));
  EXPECT_EQ(OpenSource().offset, "a");
}

// Record N of the feed puts link N, and the offset is the number of stored records.
TEST_F(SourceTest, FeedAppliesExactlyOnceThroughCrashesOfTheLeader) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 30; ++round) {
    uint64_t record_count = std::stoull(OpenSource().offset.value_or("0"));
    for (uint64_t sequence = 1; sequence <= 8; ++sequence) {
      const uint32_t update_count = random() % 4;
      cluster.StartWrite(MakeSourceWrite(
          sequence, update_count, std::to_string(record_count + update_count), record_count));
      record_count += update_count;
      cluster.world().RunFor(Duration(random() % 500));
    }
    sim::Machine& leader = cluster.GetMachine(cluster.WaitForLeader());
    leader.Crash();
    leader.Start();
    cluster.WaitUntilSettled();
  }
  std::vector<uint64_t> expected_ids(std::stoull(OpenSource().offset.value_or("0")));
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  EXPECT_GT(expected_ids.size(), 100);
  EXPECT_EQ(cluster.ReadLinkIds(), expected_ids);
}

}  // namespace
}  // namespace spantree
