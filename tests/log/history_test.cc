// Compares the functions on histories with explicit logs, whose entries have unique ids.
#include "log/history_merge.h"

#include <gtest/gtest.h>

#include <random>

#include "log/witness.h"

namespace spantree {
namespace {

struct ExplicitLog {
  std::vector<uint64_t> entry_ids;  // Each entry is an epoch of one update.
  wire::History history;
};

ExplicitLog AppendEntry(ExplicitLog log, bool starts_term = false) {
  static uint64_t last_id = 0;
  log.entry_ids.push_back(++last_id);
  *log.history.mutable_last_position() =
      EncodePosition({log.history.last_position().term() + starts_term, log.entry_ids.size()});
  return log;
}

ExplicitLog StartTimeline(const ExplicitLog& base, bool is_forced = false) {
  ExplicitLog log = AppendEntry(base, /*starts_term=*/true);
  wire::Timeline timeline = GetLastTimeline(base.history);
  timeline.set_number(timeline.number() + 1);
  timeline.set_id(log.entry_ids.back());
  timeline.set_forced_count(timeline.forced_count() + is_forced);
  timeline.set_start_unix_time_ms(log.entry_ids.back());
  *timeline.mutable_committed_position() = base.history.last_position();
  timeline.set_is_offline_recovery(is_forced);
  *timeline.mutable_base_position() = base.history.last_position();
  timeline.set_base_epoch(base.entry_ids.size());
  timeline.set_base_epoch_version(base.entry_ids.size());
  AppendTimeline(log.history, timeline);
  return log;
}

wire::Timeline& GetMutableLastTimeline(ExplicitLog& log) {
  return *log.history.mutable_timelines()->rbegin();
}

ExplicitLog ChangeMembers(const ExplicitLog& base) {
  ExplicitLog log = AppendEntry(base);
  log.history.set_members_revision(base.history.members_revision() + 1);
  return log;
}

enum class Outcome : uint8_t { kContinues, kSuperseded, kReplaced };

// Returns what becomes of each history when two nodes exchange them.
std::pair<Outcome, Outcome> ExchangeHistories(const ExplicitLog& left, const ExplicitLog& right) {
  wire::History first = left.history;
  wire::History second = right.history;
  MergeHistory(first, second);
  MergeHistory(second, first);
  const auto get_outcome = [](const wire::History& result, const ExplicitLog& log) {
    if (!ContainsHistory(result, log.history)) return Outcome::kReplaced;
    return result.has_superseded_by() ? Outcome::kSuperseded : Outcome::kContinues;
  };
  return {get_outcome(first, left), get_outcome(second, right)};
}

constexpr std::pair kSecondIsSuperseded(Outcome::kContinues, Outcome::kSuperseded);
constexpr std::pair kBothContinue(Outcome::kContinues, Outcome::kContinues);

// Returns every prefix of a tree of logs. Timeline 0 has entries too, as after an upgrade.
std::vector<ExplicitLog> GenerateLogs(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<ExplicitLog> logs(1);
  while (logs.size() < 30) {
    logs.push_back(random() % 3 == 0
                       ? StartTimeline(logs[random() % logs.size()], random() % 5 == 0)
                       : AppendEntry(logs.back(), random() % 4 == 0));
  }
  return logs;
}

size_t CountCommonEntries(const ExplicitLog& left, const ExplicitLog& right) {
  return std::ranges::mismatch(left.entry_ids, right.entry_ids).in1 - left.entry_ids.begin();
}

void CheckAllPairs(const std::function<void(const ExplicitLog&, const ExplicitLog&)>& check_pair) {
  for (uint64_t seed = 0; seed < 40 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::vector<ExplicitLog> logs = GenerateLogs(seed);
    for (const ExplicitLog& left : logs) {
      for (const ExplicitLog& right : logs) check_pair(left, right);
    }
  }
}

wire::HistoryStamp GetStamp(const Witness& witness) {
  wire::HistoryStamp stamp;
  witness.FillStamp(stamp);
  return stamp;
}

TEST(HistoryTest, ContainmentEqualsThatOfTheEntries) {
  CheckAllPairs([](const ExplicitLog& left, const ExplicitLog& right) {
    const size_t common_count = CountCommonEntries(left, right);
    EXPECT_EQ(ContainsHistory(left.history, right.history), common_count == right.entry_ids.size());
    for (uint64_t count = 0; count <= std::min(left.entry_ids.size(), right.entry_ids.size());
         ++count) {
      EXPECT_EQ(ContainsState(left.history, right.history, Epoch(count), Version(count)),
                count <= common_count);
    }
  });
}

TEST(HistoryTest, OnlyContradictedEntriesAreIncompatible) {
  CheckAllPairs([](const ExplicitLog& log, const ExplicitLog& committed) {
    const size_t common_count = CountCommonEntries(log, committed);
    const bool can_commit = common_count == committed.entry_ids.size();
    EXPECT_EQ(FindLastCompatibleIndex(log.history, committed.history),
              can_commit ? log.entry_ids.size() : common_count);
  });
}

TEST(WitnessTest, NoStampOfADivergedHistoryIsAccepted) {
  CheckAllPairs([](const ExplicitLog& left, const ExplicitLog& right) {
    Witness receiver(left.history, /*is_confirmed=*/true);
    const StampMatch match = receiver.RecordStamp(GetStamp({right.history, /*is_confirmed=*/true}));
    EXPECT_TRUE(ContainsHistory(receiver.GetHistory(), left.history));
    if (match == StampMatch::kUnknown) return;
    EXPECT_EQ(CountCommonEntries(left, right),
              std::min(left.entry_ids.size(), right.entry_ids.size()));
    EXPECT_TRUE(ContainsHistory(receiver.GetHistory(), right.history));
  });
}

TEST(WitnessTest, AfterAnExchangeAtMostOneHistoryServes) {
  CheckAllPairs([](const ExplicitLog& left, const ExplicitLog& right) {
    Witness first(left.history, /*is_confirmed=*/true);
    Witness second(right.history, /*is_confirmed=*/true);
    first.RecordPeerHistory(second.GetHistory(), TimePoint());
    second.RecordPeerHistory(first.GetHistory(), TimePoint());
    if (GetGenerationId(left.history) != GetGenerationId(right.history)) {
      EXPECT_EQ(first.GetHistory().SerializeAsString(), left.history.SerializeAsString());
      EXPECT_EQ(first.RecordStamp(GetStamp(second)), StampMatch::kUnknown);
      const uint64_t id = first.generation_id();
      EXPECT_EQ(first.GetRefusal().has_value(),
                id == 0 || std::ranges::count(right.entry_ids, id) > 0);
      return;
    }
    const bool has_diverged =
        CountCommonEntries(left, right) < std::min(left.entry_ids.size(), right.entry_ids.size());
    EXPECT_EQ(first.reset_count() + second.reset_count() > 0, has_diverged);
    EXPECT_FALSE(first.GetRefusal() && second.GetRefusal());
    if (first.GetRefusal() || second.GetRefusal()) return;
    EXPECT_EQ(first.GetHistory().SerializeAsString(), second.GetHistory().SerializeAsString());
  });
}

TEST(WitnessTest, ForkThatLostEntriesStaysSupersededUntilARecoveryIsForced) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog complete = AppendEntry(common);
  const ExplicitLog fork = AppendEntry(AppendEntry(StartTimeline(common)));
  Witness witness(fork.history, /*is_confirmed=*/true);
  witness.RecordHistory(complete.history);
  witness.RecordHistory(StartTimeline(fork).history);
  EXPECT_TRUE(witness.GetRefusal());

  // It spreads the evidence, and stops no node outside the fork.
  for (const ExplicitLog* log : {&common, &complete, &fork}) {
    Witness peer(log->history, /*is_confirmed=*/true);
    peer.RecordHistory(witness.GetHistory());
    EXPECT_EQ(peer.GetRefusal().has_value(), log == &fork);
    EXPECT_EQ(ContainsHistory(peer.GetHistory(), complete.history), log != &fork);
  }

  witness.RecordHistory(StartTimeline(fork, /*is_forced=*/true).history);
  witness.RecordHistory(complete.history);
  EXPECT_FALSE(witness.GetRefusal());
}

TEST(HistoryTest, OfForksFromOnePositionTheLaterOneIsSuperseded) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog original = ChangeMembers(StartTimeline(common));
  ExplicitLog fork = StartTimeline(common);
  for (int change_count = 0; change_count < 3; ++change_count, fork = ChangeMembers(fork)) {
    EXPECT_EQ(ExchangeHistories(original, fork), kSecondIsSuperseded);
  }
}

TEST(HistoryTest, OfForksOfAnEarlierReleaseOnlyANewerMemberListServes) {
  const ExplicitLog common = StartTimeline({});
  std::array forks = {StartTimeline(common), StartTimeline(common)};
  for (ExplicitLog& fork : forks) {
    GetMutableLastTimeline(fork).clear_start_unix_time_ms();
    GetMutableLastTimeline(fork).clear_committed_position();
  }
  EXPECT_EQ(ExchangeHistories(forks[0], forks[1]).first, Outcome::kSuperseded);
  EXPECT_EQ(ExchangeHistories(ChangeMembers(forks[0]), forks[1]), kSecondIsSuperseded);
}

TEST(HistoryTest, EntriesThatOnlyAForkHasCommittedDoNotSupersedeTheOriginal) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog original = StartTimeline(common);
  ExplicitLog fork = StartTimeline(AppendEntry(common));
  *GetMutableLastTimeline(fork).mutable_committed_position() = common.history.last_position();
  EXPECT_EQ(ExchangeHistories(original, fork), kSecondIsSuperseded);
}

TEST(HistoryTest, ForkThatLacksAKnownCommitIsSupersededAlthoughItStartedFirst) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog fork = StartTimeline(common);
  EXPECT_EQ(ExchangeHistories(StartTimeline(AppendEntry(common)), fork), kSecondIsSuperseded);
}

TEST(HistoryTest, GenerationsNeitherReplaceNorSupersedeEachOtherAtAnyClock) {
  const ExplicitLog common = ChangeMembers(StartTimeline({}));
  for (const int64_t unix_time_ms : {int64_t{0}, int64_t{1}, INT64_MAX}) {
    ExplicitLog recovered = StartTimeline(common, /*is_forced=*/true);
    GetMutableLastTimeline(recovered).set_start_unix_time_ms(unix_time_ms);
    const ExplicitLog sibling = StartTimeline(common, /*is_forced=*/true);
    for (const ExplicitLog& other :
         {common, StartTimeline(AppendEntry(common)), ChangeMembers(common), sibling,
          StartTimeline(sibling, /*is_forced=*/true)}) {
      EXPECT_EQ(ExchangeHistories(other, recovered), kBothContinue);
    }
  }
}

TEST(WitnessTest, OnlyAConfirmationAfterTheMeetingRejectsAForcedRecovery) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog former = AppendEntry(common);
  const ExplicitLog recovered = StartTimeline(common, /*is_forced=*/true);
  const TimePoint expiry_time(std::chrono::seconds(1));
  Witness witness(former.history, /*is_confirmed=*/true);
  witness.RecordLeaderContact(/*members_revision=*/0, expiry_time);
  witness.RecordPeerHistory(recovered.history, TimePoint());
  EXPECT_FALSE(witness.GetRefusal());
  witness.RecordPeerHistory(recovered.history, expiry_time);
  EXPECT_TRUE(witness.GetRefusal());
  witness.RecordLeaderContact(/*members_revision=*/0, TimePoint::max());
  EXPECT_FALSE(witness.GetRefusal());
  EXPECT_EQ(witness.reset_count(), 0);
  EXPECT_EQ(witness.GetHistory().SerializeAsString(), former.history.SerializeAsString());
}

ExplicitLog ForceWithEarlierRelease(const ExplicitLog& base) {
  ExplicitLog log = StartTimeline(base, /*is_forced=*/true);
  GetMutableLastTimeline(log).clear_is_offline_recovery();
  return log;
}

TEST(HistoryTest, ForcedRecoveryOfAnEarlierReleaseExtendsOnlyAPrefixOrTheNodesOwnFiles) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog forced = ForceWithEarlierRelease(common);
  const wire::History restarted = StartTimeline(forced).history;
  wire::History prefix = common.history;
  MergeHistory(prefix, restarted);
  EXPECT_EQ(GetGenerationId(prefix), forced.entry_ids.back());
  wire::History longer = ChangeMembers(common).history;
  MergeHistory(longer, restarted);
  EXPECT_EQ(GetGenerationId(longer), 0);
  MergeOwnHistory(longer, restarted);
  MergeOwnHistory(longer, AppendEntry(common).history);
  EXPECT_EQ(longer.SerializeAsString(), restarted.SerializeAsString());
}

TEST(WitnessTest, RefusalEndsOnceTheNodesOwnLogShowsTheSuccessor) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog forced = ForceWithEarlierRelease(common);
  Witness witness(AppendEntry(common).history, /*is_confirmed=*/true);
  witness.RecordPeerHistory(forced.history, TimePoint());
  EXPECT_TRUE(witness.GetRefusal());
  witness.RecordHistory(forced.history);
  EXPECT_FALSE(witness.GetRefusal());
}

TEST(WitnessTest, GenerationThatAnEarlierReleaseHasSupersededStaysStoppedAndStopsNoOther) {
  const ExplicitLog common = StartTimeline({});
  const ExplicitLog forced = ForceWithEarlierRelease(common);
  wire::History superseded = forced.history;
  *superseded.mutable_superseded_by() = AppendEntry(common).history;
  for (const ExplicitLog* log : {&common, &forced}) {
    Witness witness(log->history, /*is_confirmed=*/true);
    witness.RecordPeerHistory(superseded, TimePoint());
    witness.RecordPeerHistory(log->history, TimePoint());
    EXPECT_EQ(witness.GetRefusal().has_value(), log == &forced);
    EXPECT_EQ(witness.generation_id(), GetGenerationId(log->history));
  }
}

TEST(HistoryTest, HistoryThatMissedARecoveryOfTheFirstReleaseIsNoEvidence) {
  const ExplicitLog common = AppendEntry({});
  const ExplicitLog discarded = ChangeMembers(AppendEntry(AppendEntry(common)));
  ExplicitLog recovered = AppendEntry(common);
  recovered.history.set_first_release_recovery_count(1);
  for (const ExplicitLog& log : {recovered, StartTimeline(recovered)}) {
    wire::History first = log.history;
    MergeHistory(first, discarded.history);
    EXPECT_EQ(first.SerializeAsString(), log.history.SerializeAsString());
    wire::History second = discarded.history;
    MergeHistory(second, log.history);
    EXPECT_EQ(second.SerializeAsString(), log.history.SerializeAsString());

    wire::HistoryStamp stamp;
    Witness(discarded.history, /*is_confirmed=*/true).FillStamp(stamp);
    EXPECT_EQ(Witness(log.history, /*is_confirmed=*/true).RecordStamp(stamp), StampMatch::kUnknown);
  }
}

// Release d7e3101 stored no count, so its nodes learn it from the log after their start.
TEST(HistoryTest, CountOfFirstReleaseRecoveriesEndsASupersessionByTheDiscardedHistory) {
  const ExplicitLog common = AppendEntry({});
  ExplicitLog upgraded = StartTimeline(common);
  wire::History witnessed = upgraded.history;
  MergeHistory(witnessed, AppendEntry(common).history);
  ASSERT_TRUE(witnessed.has_superseded_by());
  upgraded.history.set_first_release_recovery_count(1);
  MergeHistory(witnessed, upgraded.history);
  EXPECT_FALSE(witnessed.has_superseded_by());
}

TEST(HistoryTest, OmittedTimelinesKeepOldStatesValidAndLostOnesInvalid) {
  const ExplicitLog common = StartTimeline(StartTimeline({}));
  const ExplicitLog lost = AppendEntry(common);
  ExplicitLog log = StartTimeline(common, /*is_forced=*/true);
  for (int count = 0; count < 2 * kMaxTimelineCount; ++count) log = StartTimeline(log);
  EXPECT_EQ(log.history.timelines_size(), kMaxTimelineCount);
  EXPECT_TRUE(ContainsHistory(log.history, common.history));
  EXPECT_FALSE(ContainsHistory(log.history, lost.history));
  EXPECT_TRUE(ContainsState(log.history, lost.history, Epoch(2), Version(2)));
  EXPECT_FALSE(ContainsState(log.history, lost.history, Epoch(3), Version(3)));
}

TEST(HistoryTest, OmittedTimelineDiffersFromAForcedOne) {
  const ExplicitLog common = StartTimeline(StartTimeline({}));
  const ExplicitLog forced = StartTimeline(common, /*is_forced=*/true);
  ExplicitLog lost = common;
  for (int count = 0; count < 2 * kMaxTimelineCount; ++count) lost = StartTimeline(lost);
  EXPECT_TRUE(ContainsState(forced.history, lost.history, Epoch(2), Version(2)));
  EXPECT_FALSE(ContainsState(forced.history, lost.history, Epoch(3), Version(3)));
  EXPECT_EQ(FindLastCompatibleIndex(lost.history, forced.history), 2);
}

}  // namespace
}  // namespace spantree
