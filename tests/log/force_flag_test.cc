#include <gmock/gmock.h>

#include <ctime>

#include "log/log_state.h"
#include "log/raft.h"

namespace spantree {
namespace {

Entry MakeCommandEntry(const EntryHeader& previous, const wire::LogCommand& command) {
  return MakeEntry(previous, EntryKind::kCommand, command.SerializeAsString());
}

// Only the node whose id equals `revision` has the force flag.
Entry MakePlacementEntry(const EntryHeader& previous, uint32_t revision) {
  wire::LogCommand command;
  command.mutable_placement()->set_revision(revision);
  for (NodeId id = 0; id <= revision; ++id) {
    wire::NodeInfo& node = *command.mutable_placement()->add_nodes();
    node.set_id(id);
    node.set_has_force_flag(id == revision);
  }
  return MakeCommandEntry(previous, command);
}

// One cluster map of revision 7, followed by `session_count` sessions.
StoredLog MakeLogWithSessions(uint64_t session_count, bool is_compacted) {
  StoredLog stored{.hard_state = {.term = 1}, .entries = {MakePlacementEntry({.term = 1}, 7)}};
  for (uint64_t id = 1; id <= session_count; ++id) {
    wire::LogCommand command;
    command.set_create_session(id);
    stored.entries.push_back(MakeCommandEntry(stored.GetLastHeader(), command));
  }
  if (!is_compacted) return stored;
  LogState state{Snapshot()};
  for (const Entry& entry : stored.entries) state.Apply(entry);
  return {.hard_state = stored.hard_state, .snapshot = state.MakeSnapshot()};
}

// Returns the CPU time in seconds.
double MeasureRefusedPreVotes(StoredLog stored) {
  RaftConfig config{.self = 0, .boot_nonce = 1};
  for (const NodeId voter : {0, 1, 2}) config.known_members.add_voters(voter);
  Raft raft(config, std::move(stored));
  wire::RaftMessage request;
  request.set_term(2);
  request.mutable_vote_request()->set_is_pre_vote(true);
  const std::clock_t start = std::clock();
  for (int vote_count = 0; vote_count < 500; ++vote_count) {
    raft.HandleMessage(1, request);
    const wire::VoteResponse response = raft.TakeOutput({}).messages.at(0).body.vote_response();
    EXPECT_FALSE(response.is_granted());
    EXPECT_EQ(response.used_force_flags().placement_revision(), 7u);
  }
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

TEST(ForceFlagTest, CostOfARefusedVoteIsIndependentOfTheSessionCount) {
  for (const bool is_compacted : {false, true}) {
    const double baseline_seconds = MeasureRefusedPreVotes(MakeLogWithSessions(0, is_compacted));
    EXPECT_LT(MeasureRefusedPreVotes(MakeLogWithSessions(50'000, is_compacted)),
              10 * baseline_seconds + 0.1)
        << "is_compacted=" << is_compacted;
  }
}

TEST(ForceFlagTest, LogTracksTheFlagsOfItsLastMap) {
  RaftLog log(std::make_shared<const Snapshot>(), {MakePlacementEntry({}, 1)});
  const auto expect_revision = [&](uint32_t revision) {
    EXPECT_EQ(log.GetLastForceFlags().placement_revision(), revision);
    EXPECT_THAT(log.GetLastForceFlags().nodes(), testing::ElementsAre(revision));
  };
  log.Append(MakePlacementEntry(log.GetLastHeader(), 2));
  expect_revision(2);
  log.Append(MakeCommandEntry(log.GetHeader(1), {}));
  expect_revision(1);

  LogState state{Snapshot()};
  state.Apply(log.GetEntry(1));
  log.Append(MakePlacementEntry(log.GetLastHeader(), 3));
  log.Compact(state.MakeSnapshot());
  expect_revision(3);
  log.RemoveEntriesAfter(2);
  expect_revision(1);

  log.Append(MakePlacementEntry(log.GetLastHeader(), 4));
  state.Apply(MakePlacementEntry(state.last_header(), 5));
  log.InstallSnapshot(DecodeSnapshot(state.MakeSnapshot()->encoded));
  expect_revision(5);
}

}  // namespace
}  // namespace spantree
