// A restore while nodes crash or are cut off, so that some replicas learn of it late.
#include "io/logging.h"
#include "log/seeds.h"
#include "simulator/offline_recovery.h"
#include "simulator/simulated_cluster.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBaseVersion = uint64_t{1} << 50;
constexpr Version kBackupVersion(100);
// The links 2i and 2i + 1 both join the sites i and i + 1.
constexpr uint64_t kLinkCount = 20;

class RestoreSimulation {
 public:
  RestoreSimulation(uint64_t seed, bool records_lost_versions, bool follows_forced_recovery = false)
      : cluster_(seed, {ChooseRoles(follows_forced_recovery ? 3 : 1 + seed % 8),
                        {.checkpoint_interval = 500ms}}),
        records_lost_versions_(records_lost_versions),
        follows_forced_recovery_(follows_forced_recovery) {}

  void Run() {
    cluster_.StartAllNodes();
    cluster_.world().RunFor(1s);
    if (follows_forced_recovery_) RecoverWithoutNodeTwo();
    session_ = CallUntilSuccess<SessionId>(&Api::CreateSession);
    wire::BackupRequest request;
    request.mutable_restore()->set_base_version(kBaseVersion);
    request.mutable_restore()->set_update_count(kLinkCount);
    request.mutable_restore()->set_session(session_.value);
    if (records_lost_versions_) {
      AddLostVersions(*request.mutable_restore()->mutable_lost_versions(), kBackupVersion,
                      Version(kBaseVersion));
    }
    CallUntilSuccess<wire::BackupReply>(&Api::CallBackup, request);
    const BulkRole role = cluster_.random().DrawElement({BulkRole::kNone, BulkRole::kContinuation});
    for (uint64_t id = 0; id < kLinkCount; ++id) {
      Write(Update::MakePut({LinkId(id), SiteId(id / 2), SiteId(id / 2 + 1)}), role);
    }
    // Only the shards have the replacements.
    for (uint64_t id = 0; id < kLinkCount; id += 2) Write(Update::MakeDelete(LinkId(id)));
    const Version version(kBaseVersion + sequence_);
    CheckAnswer(CallUntilSuccess<QueryResults>(&Api::AnswerQueries,
                                               std::vector<Query>{TotalQuery{}}, version));

    cluster_.world().network().Heal();
    cluster_.StartAllNodes();
    cluster_.world().RunFor(10s);
    for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
      ExpectOutcome(node, Version(0), /*is_lost=*/false);
      ExpectOutcome(node, kBackupVersion, /*is_lost=*/!records_lost_versions_);
      ExpectOutcome(node, kBackupVersion + 1, /*is_lost=*/true);
      ExpectOutcome(node, Version(kBaseVersion - 1), /*is_lost=*/true);
      ExpectOutcome(node, Version(kBaseVersion), /*is_lost=*/false);
    }
  }

 private:
  void RecoverWithoutNodeTwo() {
    cluster_.GetMachine(2).CutPower();
    RecoverNodes(cluster_, {0, 1});
    cluster_.StartRejoining(2);
    Version version;
    while (version == Version(0)) {
      ReadTotal(0, Version(0),
                [&](const auto& answer) { version = answer ? answer->version : version; });
      cluster_.world().RunFor(5s);
    }
    empty_version_ = version;
  }

  void ReadTotal(NodeId node, Version min_version, Callback<QueryResults> on_answer) {
    cluster_.Call<QueryResults>(
        node,
        [min_version](Node& target, const auto& callback) {
          target.GetApi().AnswerQueries({TotalQuery{}}, min_version, callback);
        },
        std::move(on_answer));
  }

  void ExpectOutcome(NodeId node, Version min_version, bool is_lost) {
    SCOPED_TRACE(fmt::format("node={} min_version={}", node, min_version));
    std::optional<Result<QueryResults>> answer;
    ReadTotal(node, min_version, [&](const Result<QueryResults>& result) { answer = result; });
    while (!answer) cluster_.world().RunFor(10ms);
    ASSERT_EQ(answer->has_error(), is_lost);
    EXPECT_TRUE(!is_lost || answer->error().code == wire::HISTORY_TRUNCATED);
  }

  void CheckAnswer(const Result<QueryResults>& answer) const {
    if (!answer || answer->version == Version(0) || answer->version == empty_version_) return;
    EXPECT_GE(answer->version, Version(kBaseVersion + kLinkCount));
    EXPECT_EQ(std::get<TreeSummary>(answer->results.at(0)).link_count, kLinkCount / 2);
  }

  void Write(const Update& update, BulkRole role = BulkRole::kNone) {
    const WriteRequest request{session_, ++sequence_, 1, EncodeUpdates({&update, 1}), role};
    EXPECT_EQ(CallUntilSuccess<VersionRange>(&Api::Write, request).last.value,
              kBaseVersion + sequence_);
  }

  void ReplaceFault() {
    cluster_.world().network().Heal();
    cluster_.StartAllNodes();
    if (cluster_.random().DrawBool()) cluster_.world().Isolate({cluster_.DrawNode()});
    if (cluster_.random().DrawBool(0.3)) cluster_.GetMachine(cluster_.DrawNode()).CutPower();
  }

  template <class Value, class Method, class... Arguments>
  Value CallUntilSuccess(Method method, const Arguments&... arguments) {
    for (int attempt = 0; attempt < 300; ++attempt) {
      if (cluster_.random().DrawBool(0.2)) ReplaceFault();
      ReadTotal(cluster_.DrawNode(), Version(0),
                std::bind_front(&RestoreSimulation::CheckAnswer, this));
      ReadTotal(cluster_.DrawNode(), kBackupVersion + 1,
                [](const auto& answer) { EXPECT_FALSE(answer); });
      std::optional<Result<Value>> result;
      cluster_.Call<Value>(
          cluster_.DrawNode(),
          [&](Node& node, const auto& callback) {
            (node.GetApi().*method)(arguments..., callback);
          },
          [&](Result<Value> value) { result = std::move(value); });
      while (!result) cluster_.world().RunFor(50ms);
      if (*result) return **result;
    }
    throw InvariantViolation("an operation keeps failing");
  }

  SimulatedCluster cluster_;
  const bool records_lost_versions_;  // Release 0.1.0 does not.
  const bool follows_forced_recovery_;
  Version empty_version_;
  SessionId session_;
  uint64_t sequence_ = 0;
};

TEST(RestoreSimulationTest, NoAnswerShowsAPartOfTheGraphOrAcceptsALostVersion) {
  SetMinimumSeverity(Severity::kOff);
  RunSeeds(40, [](uint64_t seed) { RestoreSimulation(seed, seed % 3 != 0).Run(); });
}

TEST(RestoreSimulationTest, StartsAfterAForcedRecoveryOfAClusterWithoutWrites) {
  SetMinimumSeverity(Severity::kOff);
  RunSeeds(10, [](uint64_t seed) {
    RestoreSimulation(seed, /*records_lost_versions=*/true, /*follows_forced_recovery=*/true).Run();
  });
}

}  // namespace
}  // namespace spantree::sim
