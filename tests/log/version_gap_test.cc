#include "log/version_gap.h"

#include <gtest/gtest.h>

#include "log/log_cluster.h"
#include "log/log_state.h"
#include "log/lost_versions.h"

namespace spantree {
namespace {

constexpr int64_t kUnixTimeMs = kOriginUnixTimeMs + 1'000'000;

void ApplyEntry(LogState& state, EntryKind kind, std::string payload,
                const std::function<void(LogHeader&)>& edit_header) {
  Entry entry = MakeEntry(ToEntryHeader(state.last_header()), kind, std::move(payload));
  LogHeader header = ToLogHeader(entry.header);
  edit_header(header);
  entry.header = ToEntryHeader(header);
  state.Apply(entry);
}

Version ApplyGap(LogState& state, int64_t unix_time_ms) {
  ApplyEntry(state, EntryKind::kCommand, "", [&](LogHeader& header) {
    SkipVersions(header, ChooseGapEnd(header.version, unix_time_ms));
  });
  return state.last_header().version;
}

TEST(VersionGapTest, WrongClockStillSkipsVersionsWithinTheLimit) {
  for (const int64_t unix_time_ms : {int64_t{0}, kUnixTimeMs, 10 * kOriginUnixTimeMs}) {
    LogHeader header{.version = Version(uint64_t{1} << 45)};
    SkipVersions(header, ChooseGapEnd(header.version, unix_time_ms));
    EXPECT_EQ(header.version, Version((uint64_t{1} << 45) + (uint64_t{1} << 40)));
  }
}

TEST(VersionGapTest, GapsWithoutAnEpochBetweenThemFormOneLostRange) {
  LogState state{Snapshot()};
  const Version first_end = ApplyGap(state, kUnixTimeMs);
  const Version second_end = ApplyGap(state, kUnixTimeMs + 5000);
  const wire::LogBounds bounds = LogState(*state.MakeSnapshot()).GetBounds();
  EXPECT_EQ(Version(bounds.restored_version()), second_end);
  EXPECT_TRUE(AreLostVersionsValid(bounds.lost_versions(), second_end));
  const LostVersions lost_versions(bounds.lost_versions());
  EXPECT_TRUE(lost_versions.CheckVersion(Version(1)));
  EXPECT_TRUE(lost_versions.CheckVersion(first_end));
  EXPECT_FALSE(lost_versions.CheckVersion(second_end));
}

TEST(VersionGapTest, GapDoesNotCompleteAnUnfinishedRestore) {
  LogState state{Snapshot()};
  wire::LogCommand command;
  command.mutable_restore()->set_base_version(100);
  command.mutable_restore()->set_update_count(7);
  ApplyEntry(state, EntryKind::kCommand, command.SerializeAsString(),
             [](LogHeader& header) { header.version = header.epoch_version = Version(100); });
  const Version gap_end = ApplyGap(state, kUnixTimeMs);
  EXPECT_EQ(Version(state.GetBounds().restored_version()), gap_end + 7);
}

TEST(VersionGapTest, WritesAfterTheLastEpochGetDistinctVersionsThatAreNotLost) {
  LogState state{Snapshot()};
  const SessionId session(5);
  wire::LogCommand command;
  command.set_create_session(session.value);
  ApplyEntry(state, EntryKind::kCommand, command.SerializeAsString(), [](LogHeader&) {});
  const auto apply_write = [&](uint64_t sequence) {
    ApplyEntry(state, kUpdatesEntry, "", [&](LogHeader& header) {
      header.session = session;
      header.sequence = sequence;
      header.update_count = 3;
      header.version = header.version + 3;
    });
  };
  apply_write(1);
  ApplyEntry(state, kDeltaEntry, "",
             [&](LogHeader& header) { header.epoch_version = header.version; });
  apply_write(2);
  ApplyGap(state, kUnixTimeMs);
  apply_write(3);
  const Version end = ApplyGap(state, kUnixTimeMs + 5000);

  const auto get_versions = [&](uint64_t sequence) {
    return state.sessions().at(session).FindWrite(sequence)->versions;
  };
  EXPECT_EQ(get_versions(1), (VersionRange{Version(1), Version(3)}));
  EXPECT_EQ(get_versions(2), (VersionRange{Version(end.value - 5), Version(end.value - 3)}));
  EXPECT_EQ(get_versions(3), (VersionRange{Version(end.value - 2), end}));
  const LostVersions lost_versions(state.GetBounds().lost_versions());
  EXPECT_FALSE(lost_versions.CheckVersion(Version(3)));
  EXPECT_TRUE(lost_versions.CheckVersion(Version(4)));
  EXPECT_FALSE(lost_versions.CheckVersion(get_versions(2).first));
}

TEST(VersionGapTest, ObservableVersionIsNotLostAfterAForcedRecoveryDuringABulkRun) {
  LogCluster cluster(3);
  WriteRequest request = MakeWrite(1, 10);
  request.bulk_role = BulkRole::kStart;
  ASSERT_EQ(cluster.Write(request).value(), MakeRange(1, 10));
  cluster.WaitUntilSettled();
  cluster.RecoverFrom({0, 1});
  ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/10));

  const LogBounds bounds = cluster.ReadBounds().value();
  ASSERT_TRUE(bounds.lost_versions.CheckVersion(bounds.last_epoch_version));
  EXPECT_EQ(bounds.observable_version, bounds.restored_version);
  EXPECT_FALSE(bounds.lost_versions.CheckVersion(bounds.observable_version));
  EXPECT_EQ(GetVisibleVersion(bounds), Version(0));
}

TEST(VersionGapTest, VisibleVersionPrecedesTheLostRangeOfTheLastEpoch) {
  wire::LostVersions lost_versions;
  AddLostVersions(lost_versions, Version(5), Version(20));
  LogBounds bounds;
  bounds.lost_versions = LostVersions(lost_versions);
  for (const auto& [epoch_version, expected] : {std::pair(5, 5), {6, 5}, {19, 5}, {20, 20}}) {
    bounds.last_epoch_version = Version(epoch_version);
    EXPECT_EQ(GetVisibleVersion(bounds), Version(expected));
  }
}

}  // namespace
}  // namespace spantree
