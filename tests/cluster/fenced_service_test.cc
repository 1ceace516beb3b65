// What happens to the state of a running service when its node's history is replaced or stopped.
#include "cluster/history/fenced_service.h"

#include <gmock/gmock.h>

#include "graph/check.h"
#include "raft/history.h"
#include "sim_runtime/world.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Address kPeer{1, ServiceKind::kForest};

// The reset_count of the service that had each event.
struct ServiceEvents {
  std::vector<uint64_t> creations;
  std::vector<uint64_t> destructions;
  std::vector<uint64_t> messages;
  std::vector<uint64_t> tasks;
};

class RecordingService : public Service {
 public:
  RecordingService(ServiceEvents& events, uint64_t reset_count)
      : events_(events), reset_count_(reset_count) {
    events_.creations.push_back(reset_count_);
  }
  RecordingService(const RecordingService&) = delete;
  RecordingService& operator=(const RecordingService&) = delete;
  ~RecordingService() override { events_.destructions.push_back(reset_count_); }

  void HandleMessage(Address /*sender*/, wire::Message /*message*/) override {
    events_.messages.push_back(reset_count_);
  }

 private:
  ServiceEvents& events_;
  const uint64_t reset_count_;
};

class FencedServiceTest : public testing::Test {
 protected:
  // Also starts a timer and a background job of the first service.
  void StartService(bool holds_replicas) {
    const auto create_service = [this](Runtime& runtime, uint64_t reset_count) {
      service_runtime = &runtime;
      return std::make_unique<RecordingService>(events, reset_count);
    };
    sim::Machine& machine = world.AddMachine({kPeer.service}, [=, this](Runtime& runtime) {
      return std::make_unique<FencedService>(runtime, witness, protocol, monitor, status,
                                             holds_replicas, create_service);
    });
    machine.Start();
    const auto record_task = [this] { events.tasks.push_back(0); };
    service_runtime->Schedule(1ms, record_task);
    service_runtime->RunInBackground(Lane::kCompute, [] {}, record_task);
  }

  // The node finds a recovery in one of its own files, which its other files lack.
  void ReplaceGeneration() { witness.RecordHistory(MakeRecoveredHistory()); }

  void SupersedeHistory() {
    wire::History history;
    *history.mutable_superseded_by() = MakeRecoveredHistory();
    witness.RecordPeerHistory(history, TimePoint());
  }

  void DeliverLocalMessage() {
    const Address address{0, kPeer.service};
    world.GetMachine(0).FindService(address.service)->HandleMessage(address, {});
  }

  void DeliverStampedMessage(
      uint32_t protocol_version,
      const std::function<void(wire::HistoryStamp&)>& edit_stamp = [](auto&) {}) {
    wire::Message message;
    witness.FillStamp(*message.mutable_stamp());
    message.mutable_stamp()->set_protocol_version(protocol_version);
    edit_stamp(*message.mutable_stamp());
    world.GetMachine(0).FindService(kPeer.service)->HandleMessage(kPeer, std::move(message));
  }

  // Returns whether a message of the service to another node reaches the network.
  bool CanSendMessage() {
    bool is_sent = false;
    world.network().SetFilter([&](const sim::Envelope& /*envelope*/) {
      is_sent = true;
      return sim::Verdict::kDrop;
    });
    service_runtime->Send(kPeer, {});
    world.network().SetFilter(nullptr);
    return is_sent;
  }

  Witness witness{{}, /*is_confirmed=*/true};
  std::function<void(uint32_t)> store_version = [](uint32_t) {};
  ProtocolState protocol{{6, 8}, 6, [this](uint32_t version) { store_version(version); }};
  FailureMonitor monitor{0, Timeouts()};
  NodeStatusStore status;
  ServiceEvents events;
  Runtime* service_runtime = nullptr;
  sim::World world{/*seed=*/1};

 private:
  static wire::History MakeRecoveredHistory() {
    wire::Timeline timeline;
    timeline.set_number(1);
    timeline.set_id(7);
    timeline.set_forced_count(1);
    wire::History history;
    AppendTimeline(history, timeline);
    return history;
  }
};

TEST_F(FencedServiceTest, ReplicasOfAReplacedGenerationHandleNoMessage) {
  StartService(/*holds_replicas=*/true);
  DeliverLocalMessage();
  ReplaceGeneration();
  DeliverLocalMessage();
  EXPECT_THAT(events.messages, ElementsAre(0, 1));
  EXPECT_THAT(events.destructions, ElementsAre(0));
}

TEST_F(FencedServiceTest, ReplicasOfAReplacedGenerationSendNothingAndRunNoTask) {
  StartService(/*holds_replicas=*/true);
  EXPECT_TRUE(CanSendMessage());
  ReplaceGeneration();
  EXPECT_FALSE(CanSendMessage());
  world.RunFor(1s);
  EXPECT_THAT(events.tasks, IsEmpty());
  EXPECT_THAT(events.creations, ElementsAre(0, 1));
  EXPECT_TRUE(CanSendMessage());
}

TEST_F(FencedServiceTest, SupersededNodeRunsNoReplicasUntilItsGenerationIsReplaced) {
  StartService(/*holds_replicas=*/true);
  SupersedeHistory();
  world.RunFor(1s);
  DeliverLocalMessage();
  EXPECT_THAT(events.destructions, ElementsAre(0));
  EXPECT_THAT(events.creations, ElementsAre(0));
  EXPECT_THAT(events.messages, IsEmpty());

  ReplaceGeneration();
  world.RunFor(1s);
  EXPECT_THAT(events.creations, ElementsAre(0, 2));
}

TEST_F(FencedServiceTest, ProtocolVersionOfAMessageIsActiveAtOnceAndStoredBeforeTheNextWrite) {
  StartService(/*holds_replicas=*/true);
  std::vector<uint32_t> stored_versions;
  store_version = [&](uint32_t version) { stored_versions.push_back(version); };
  protocol.StoreVersion();
  for (const uint32_t version : {0, 7, 7, 0}) DeliverStampedMessage(version);
  EXPECT_EQ(protocol.active_version(), 7);
  EXPECT_EQ(events.messages.size(), 4);
  EXPECT_THAT(stored_versions, IsEmpty());
  protocol.StoreVersion();
  protocol.StoreVersion();
  EXPECT_THAT(stored_versions, ElementsAre(7));
}

TEST_F(FencedServiceTest, EveryWriteFailsWhileTheProtocolVersionCannotBeStored) {
  StartService(/*holds_replicas=*/true);
  store_version = [](uint32_t) { throw IoError("the disk is full"); };
  DeliverStampedMessage(7);
  EXPECT_THROW(protocol.StoreVersion(), IoError);
  EXPECT_THROW(protocol.StoreVersion(), IoError);
}

TEST_F(FencedServiceTest, MessageIsNotHandledIfItsProtocolVersionIsUnsupported) {
  StartService(/*holds_replicas=*/true);
  EXPECT_THROW(DeliverStampedMessage(9), InputError);
  EXPECT_EQ(protocol.active_version(), 6);
  EXPECT_THAT(events.messages, IsEmpty());
}

TEST_F(FencedServiceTest, OtherClustersAndGenerationsDoNotRaiseTheProtocolVersion) {
  StartService(/*holds_replicas=*/true);
  world.network().SetFilter([](const sim::Envelope& /*envelope*/) { return sim::Verdict::kDrop; });
  DeliverStampedMessage(7, [](auto& stamp) { stamp.set_cluster_id(5); });
  DeliverStampedMessage(7, [](auto& stamp) { stamp.set_generation_id(5); });
  EXPECT_EQ(protocol.active_version(), 6);
}

TEST_F(FencedServiceTest, ServiceWithoutReplicasContinuesAfterAReset) {
  StartService(/*holds_replicas=*/false);
  SupersedeHistory();
  world.RunFor(1s);
  DeliverLocalMessage();
  EXPECT_THAT(events.tasks, ElementsAre(0, 0));
  EXPECT_THAT(events.messages, ElementsAre(0));
  EXPECT_TRUE(CanSendMessage());
}

}  // namespace
}  // namespace spantree
