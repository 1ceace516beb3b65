// A restore while nodes crash or are cut off, so that some replicas learn of it late.
#include "io/logging.h"
#include "log/seeds.h"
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
  RestoreSimulation(uint64_t seed, bool records_lost_versions)
      : cluster_(seed, {ChooseRoles(1 + seed % 8), {.checkpoint_interval = 500ms}}),
        records_lost_versions_(records_lost_versions) {}

  void Run() {
    cluster_.StartAllNodes();
    cluster_.world().RunFor(1s);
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

  static void CheckAnswer(const Result<QueryResults>& answer) {
    if (!answer || answer->version == Version(0)) return;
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
      ReadTotal(cluster_.DrawNode(), Version(0), CheckAnswer);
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
  SessionId session_;
  uint64_t sequence_ = 0;
};

TEST(RestoreSimulationTest, NoAnswerShowsAPartOfTheGraphOrAcceptsALostVersion) {
  SetMinimumSeverity(Severity::kOff);
  RunSeeds(40, [](uint64_t seed) { RestoreSimulation(seed, seed % 3 != 0).Run(); });
}

}  // namespace
}  // namespace spantree::sim
