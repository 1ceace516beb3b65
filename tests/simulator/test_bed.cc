#include "simulator/test_bed.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kRetryDelay = 50ms;
// The status can lag a fault, and a delayed message can still cause an election.
constexpr Duration kSettlingTime = 2000ms;
// Reads in the part of this that follows the first 2 s are checked for freshness.
constexpr Duration kHealthyPeriod = 2700ms;

}  // namespace

void TestBed::Start() {
  cluster_.StartAllNodes();
  monitor_.Start();
}

void TestBed::WaitUntil(std::string_view description, const std::function<bool()>& condition,
                        Duration timeout) {
  if (world().RunUntil(condition, timeout)) return;
  throw InvariantViolation(
      fmt::format("timeout while waiting until {}; {}", description, monitor_.DescribeStatus()));
}

void TestBed::WaitUntilHealthy() {
  const Duration start_time = world().GetTime();
  WaitUntil("the cluster is healthy", [&] { return monitor_.IsHealthyAfter(start_time); });
}

wire::NodeList TestBed::WaitUntilSettled() {
  for (const Duration deadline = world().GetTime() + 120'000ms; world().GetTime() < deadline;) {
    if (const auto list = Administer({}); list && list->is_settled()) return *list;
    world().RunFor(200ms);
  }
  throw InvariantViolation("the cluster does not settle; " + monitor_.DescribeStatus());
}

void TestBed::WaitUntilTruncated(Version version) {
  WaitUntil(fmt::format("the log is truncated at version={}", version),
            [&] { return monitor_.status().bounds.truncated_version >= version; });
}

Result<VersionRange> TestBed::Write(NodeId node, RequestId id) {
  return Await<VersionRange>([&](auto callback) { client_.Write(node, id, std::move(callback)); });
}

Result<TreeSnapshot> TestBed::Export(NodeId node, std::optional<Version> min_version) {
  return Await<TreeSnapshot>(
      [&](auto callback) { client_.Export(node, min_version, std::move(callback)); });
}

Result<wire::NodeList> TestBed::Administer(const wire::AdminRequest& request,
                                           std::optional<NodeId> gateway) {
  const auto start = [request](Node& node, Callback<wire::NodeList> callback) {
    node.GetApi().AdministerNodes(request, std::move(callback));
  };
  return Await<wire::NodeList>([&](auto callback) {
    cluster_.Call<wire::NodeList>(gateway ? *gateway : DrawUnpausedNode(), start,
                                  std::move(callback));
  });
}

NodeId TestBed::AddNode(std::optional<NodeRoles> fixed_roles) {
  const NodeId node = cluster_.StartNewNode(fixed_roles);
  WaitUntil("the new node has joined", [&] { return !cluster_.IsNodeJoining(); });
  return node;
}

void TestBed::RejoinNode(NodeId node) {
  cluster_.StartRejoining(node);
  WaitUntil("the emptied node has joined", [&] { return !cluster_.IsNodeJoining(); });
}

NodeId TestBed::DrawUnpausedNode() {
  while (true) {
    const NodeId node = cluster_.DrawNode();
    if (!cluster_.GetMachine(node).is_paused()) return node;
  }
}

template <class Value>
Value TestBed::RetryUntilSuccess(const std::function<Result<Value>()>& attempt) {
  const Duration deadline = world().GetTime() + kProgressTimeout;
  while (true) {
    Result<Value> result = attempt();
    if (result) return std::move(*result);
    SPANTREE_CHECK(world().GetTime() < deadline, "an operation keeps failing: {}; {}",
                   result.error().message, monitor_.DescribeStatus());
    world().RunFor(kRetryDelay);
  }
}

Version TestBed::CommitUpdates(const std::vector<Update>& updates) {
  const auto attempt = [&] {
    return Write(DrawUnpausedNode(), client_.history().AddRequest(updates));
  };
  return RetryUntilSuccess<VersionRange>(attempt).last;
}

TreeSnapshot TestBed::ReadTree() {
  return RetryUntilSuccess<TreeSnapshot>([&] { return Export(DrawUnpausedNode()); });
}

void TestBed::CheckAllLinks() {
  for (TreeSnapshot tree = ReadTree(); !tree.links.empty(); tree = ReadTree()) {
    std::vector<Update> deletes;
    deletes.reserve(tree.links.size());
    for (const auto& [id, link] : tree.links) deletes.push_back(Update::MakeDelete(id));
    CommitUpdates(deletes);
  }
}

void TestBed::CheckRecovery(Workload& workload) {
  cluster_.Trace("all faults have ended");
  const Version faulty_version = client_.history().model().GetLastVersion();
  world().RunFor(kSettlingTime);
  WaitUntil("a new update is visible", [&] { return client_.floor() > faulty_version; });
  WaitUntilHealthy();

  cluster_.Trace("the cluster is healthy");
  client_.ExpectHealthyCluster();
  world().RunFor(kHealthyPeriod);
  WaitUntilTruncated(faulty_version + 1);

  workload.Stop();
  WaitUntil("all requests with a session have an outcome", [&] { return workload.IsIdle(); });
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
    if (!FindNode(cluster_.GetPlacement(), cluster_.GetNodeId(node))) continue;
    // Any error but the limit on concurrent exports is a violation, and is not retried.
    RetryUntilSuccess<TreeSnapshot>([&] { return Export(node); });
    RetryUntilSuccess<Version>([&] {
      return Await<Version>(
          [&](auto callback) { client_.CheckReadiness(node, std::move(callback)); });
    });
  }
  CheckAllLinks();
  client_.history().CheckNothingLost();
  const Version final_version = client_.floor();
  WaitUntil("the mirror is current",
            [&] { return workload.mirror().GetVersion() >= final_version; });
}

}  // namespace spantree::sim
