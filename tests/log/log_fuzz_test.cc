// Random writes, epochs, truncations and faults against complete LogServices. A reader mirrors the
// log throughout, and at the end every reply is compared with the mirror.
#include <gtest/gtest.h>

#include "log/log_cluster.h"
#include "log/seeds.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

class LogFuzzer {
 public:
  // With spare nodes, the leaders also change the members and transfer leadership.
  LogFuzzer(uint64_t seed, size_t spare_count, const RelayOptions& relay = {},
            size_t subscriber_count = 0)
      : random_(seed),
        cluster_(random_.DrawElement<size_t>({1, 2, 3, 3, 3, 5, 5}),
                 {.segment_bytes = random_.DrawElement<uint64_t>({1, 500, 5000, 1 << 20}),
                  .relay = relay},
                 seed, spare_count),
        founder_count_(cluster_.members().size() - spare_count),
        session_(cluster_.CreateSession().value()) {
    while (subscribers_.size() < subscriber_count) subscribers_.push_back(cluster_.AddSubscriber());
  }

  void Run() {
    sim::NetworkOptions& network = cluster_.network().options();
    network.loss_probability = random_.DrawElement({0.0, 0.01, 0.1});
    network.duplication_probability = random_.DrawElement({0.0, 0.05});
    network.delay_probability = random_.DrawElement({0.0, 0.05});
    network.max_delay = random_.DrawElement<Duration>({20ms, 2s});
    ReadNextRecords();
    for (int step = 0; step < 400; ++step) {
      if (random_.DrawBool(0.05)) InjectFault();
      if (random_.DrawBool(0.05)) RepairFaults();
      if (random_.DrawBool(0.1)) ProposeTruncation();
      if (random_.DrawBool(0.3)) WriteWithoutSession();
      if (random_.DrawBool(0.2)) CheckBounds();
      if (random_.DrawBool() && next_sequence_ - GetFirstOpenSequence() < 32) {
        WriteInSession(next_sequence_++);
      }
      if (founder_count_ < cluster_.members().size()) ChangeMembers();
      CommitDelta();
      cluster_.world().RunFor(random_.DrawDuration(0ms, 50ms));
    }
    network = {};
    RepairFaults();
    cluster_.WaitUntil([this] {
      CommitDelta();
      return open_sequences_.empty();
    });
    cluster_.world().RunFor(6s);
    cluster_.WaitUntilSettled();
    const Version last_version = cluster_.ReadBounds().value().last_version;
    cluster_.WaitUntil([&] { return mirror_.size() == last_version.value; });
    CheckReplies();
    for (const NodeId node : subscribers_) {
      cluster_.WaitUntil([&] { return cluster_.GetReadLinkIds(node).size() >= mirror_.size(); });
      EXPECT_EQ(cluster_.GetReadLinkIds(node), mirror_);
    }
  }

 private:
  static constexpr uint64_t kFirstSessionlessId = 1'000'000;

  uint64_t GetFirstOpenSequence() const {
    return open_sequences_.empty() ? next_sequence_ : *open_sequences_.begin();
  }

  void RecordAcknowledgement(uint64_t link_id, VersionRange versions) {
    acknowledged_[link_id] = versions.last;
    acknowledged_version_ = std::max(acknowledged_version_, versions.last);
  }

  void WriteInSession(uint64_t sequence) {
    open_sequences_.insert(sequence);
    cluster_.GetClient().Write(
        MakeSessionWrite(session_, sequence), [=, this](const Result<VersionRange>& result) {
          if (result) {
            open_sequences_.erase(sequence);
            return RecordAcknowledgement(sequence, *result);
          }
          EXPECT_NE(result.error().code, wire::SESSION_EXPIRED);
          EXPECT_NE(result.error().code, wire::SEQUENCE_CONFLICT);
          cluster_.world().Schedule(10ms, [=, this] { WriteInSession(sequence); });
        });
  }

  void WriteWithoutSession() {
    const uint64_t link_id = next_sessionless_id_++;
    cluster_.GetClient().Write(MakeWrite(link_id), [=, this](const Result<VersionRange>& result) {
      if (result) return RecordAcknowledgement(link_id, *result);
      if (result.error().code != wire::OUTCOME_UNKNOWN) refused_.insert(link_id);
    });
  }

  void CheckBounds() {
    cluster_.GetClient().ReadBounds(
        [minimum = acknowledged_version_](const Result<LogBounds>& bounds) {
          EXPECT_GE(bounds ? bounds->last_version : minimum, minimum);
        });
  }

  void CommitDelta() {
    if (is_committing_ || epoch_version_.value == mirror_.size()) return;
    is_committing_ = true;
    cluster_.GetClient().CommitDelta({epoch_ + 1, Version(mirror_.size()), 0, "delta"},
                                     [this](const Result<Epoch>&) { is_committing_ = false; });
  }

  void ProposeTruncation() {
    for (const NodeId node : subscribers_) {
      if (cluster_.GetReadLinkIds(node).size() < epoch_version_.value) return;
    }
    if (const std::optional<NodeId> leader = cluster_.FindLeader()) {
      cluster_.GetService(*leader).ProposeTruncation(epoch_version_, epoch_, 0);
    }
  }

  // The client gets no list but the founders', and must learn the others from the members.
  void ChangeMembers() {
    const NodeId node = random_.DrawElement(cluster_.members());
    if (cluster_.GetMachine(node).IsUp() && !cluster_.GetMachine(node).is_paused()) {
      cluster_.GetService(node).UpdateMembers(cluster_.known_members());
    }
    const std::optional<NodeId> leader = cluster_.FindLeader();
    if (!leader) return;
    LogService& service = cluster_.GetService(*leader);
    if (cluster_.known_members().revision() == 0 || random_.DrawBool(0.2)) {
      cluster_.known_members() = service.GetMembers();
    }
    if (random_.DrawBool(0.02)) service.TransferLeadership(random_.DrawElement(cluster_.members()));
    if (!random_.DrawBool(0.1)) return;
    std::vector<NodeId> target = cluster_.members();
    const size_t target_size = founder_count_ + random_.DrawBelow(3);
    while (target.size() > target_size)
      target.erase(target.begin() + random_.DrawBelow(target.size()));
    service.ChangeMembers(target);
  }

  void ReadNextRecords() {
    const ReadRequest request = {.after_version = Version(mirror_.size()),
                                 .after_epoch = epoch_,
                                 .prefer_leader = random_.DrawBool()};
    cluster_.GetClient().Read(request, [this](const Result<ReadResult>& result) {
      EXPECT_NE(GetErrorCode(result), wire::HISTORY_TRUNCATED);
      if (result) AppendToMirror(*result);
      ReadNextRecords();
    });
  }

  void AppendToMirror(const ReadResult& result) {
    for (const UpdateRecord& record : result.updates) {
      EXPECT_EQ(record.from_version.value, mirror_.size());
      mirror_.push_back(DecodeUpdates(record.encoded_updates).at(0).link.id.value);
    }
    for (const DeltaRecord& delta : result.deltas) {
      EXPECT_EQ(delta.epoch, epoch_ + 1);
      epoch_ = delta.epoch;
      epoch_version_ = delta.version;
    }
  }

  void InjectFault() {
    const NodeId member = random_.DrawBool() && cluster_.FindLeader()
                              ? *cluster_.FindLeader()
                              : random_.DrawElement(cluster_.members());
    sim::Machine& machine = cluster_.GetMachine(member);
    switch (random_.DrawBelow(9)) {
      case 0:
        return machine.Crash();
      case 1:
        return machine.disk().LosePowerAfter(random_.DrawBelow(20));
      case 2:
        return machine.Pause();
      case 3:
        return cluster_.world().Isolate({member});
      case 4:
        return cluster_.network().Block(member, random_.DrawElement(cluster_.members()));
      case 5:
        return cluster_.RestartAll(sim::PowerLossMode::kRandom);
      case 6:
        return machine.disk().FailNextSync(sim::SyncFailure::kDataStillCached);
      default:
        return DamageDisk();
    }
  }

  // Only member 0 loses synced data, so that the losses stay on a minority.
  void DamageDisk() {
    if (founder_count_ < 3) return;
    sim::Machine& machine = cluster_.GetMachine(0);
    if (random_.DrawBool(0.3)) {
      machine.disk().FlipRandomBit(ServiceKind::kLog);
      return;
    }
    machine.Crash();
    const sim::DiskImage image = machine.disk().TakeSnapshot();
    machine.disk().Restore(random_.DrawBool() ? old_image_ : sim::DiskImage());
    old_image_ = image;
    machine.Start();
  }

  void RepairFaults() {
    cluster_.network().Heal();
    for (const NodeId member : cluster_.members()) {
      cluster_.GetMachine(member).disk().CancelScheduledFaults();
      cluster_.GetMachine(member).Resume();
      cluster_.GetMachine(member).Start();
    }
  }

  void CheckReplies() {
    EXPECT_EQ(std::set(mirror_.begin(), mirror_.end()).size(), mirror_.size());
    for (const auto& [link_id, version] : acknowledged_) {
      EXPECT_EQ(mirror_.at(version.value - 1), link_id);
    }
    uint64_t last_sequence = 0;
    for (const uint64_t link_id : mirror_) {
      EXPECT_FALSE(refused_.contains(link_id));
      if (link_id >= kFirstSessionlessId) continue;
      EXPECT_EQ(link_id, ++last_sequence);
    }
    EXPECT_EQ(last_sequence + 1, next_sequence_);
  }

  sim::Random random_;
  LogCluster cluster_;
  const size_t founder_count_;  // No list has fewer voters.
  SessionId session_;
  std::vector<NodeId> subscribers_;
  uint64_t next_sequence_ = 1;
  uint64_t next_sessionless_id_ = kFirstSessionlessId;
  std::set<uint64_t> open_sequences_;
  std::map<uint64_t, Version> acknowledged_;  // By link id.
  std::set<uint64_t> refused_;
  Version acknowledged_version_;
  std::vector<uint64_t> mirror_;  // Link ids, in version order.
  Epoch epoch_;
  Version epoch_version_;
  bool is_committing_ = false;
  sim::DiskImage old_image_;
};

TEST(LogFuzzTest, RepliesMatchTheLogThroughRandomFaults) {
  RunSeeds(200, [](uint64_t seed) { LogFuzzer(seed, /*spare_count=*/0).Run(); });
}

TEST(LogFuzzTest, RepliesMatchTheLogThroughMemberChanges) {
  RunSeeds(100, [](uint64_t seed) { LogFuzzer(seed, /*spare_count=*/3).Run(); });
}

// A write has 33 bytes, and a delta 5.
RelayOptions DrawRelayOptions(uint64_t seed) {
  sim::Random random(~seed);
  return {.min_round_bytes = random.DrawElement<uint64_t>({1, 1, 50}),
          .min_proposal_bytes = random.DrawElement<uint64_t>({1, 10, 1000}),
          .max_chunk_bytes = random.DrawElement<uint64_t>({8, 20, 1000})};
}

TEST(LogFuzzTest, StreamedPayloadsMatchTheLogThroughRandomFaults) {
  RunSeeds(60, [](uint64_t seed) {
    LogFuzzer(seed, /*spare_count=*/0, DrawRelayOptions(seed), /*subscriber_count=*/3).Run();
  });
}

TEST(LogFuzzTest, StreamedPayloadsMatchTheLogThroughMemberChanges) {
  RunSeeds(40,
           [](uint64_t seed) { LogFuzzer(seed, /*spare_count=*/3, DrawRelayOptions(seed)).Run(); });
}

}  // namespace
}  // namespace spantree
