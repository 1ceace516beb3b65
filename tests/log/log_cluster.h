// LogServices and one LogClient in a simulated world, with blocking calls for tests.
// The founders are the nodes 0 to founder_count - 1; the spare nodes and the client follow.
#pragma once

#include "log/log_service.h"
#include "recovery/recovery.h"
#include "sim_runtime/world.h"

namespace spantree {

// `update_count` puts of the links first_link_id, first_link_id + 1, ...
WriteRequest MakeWrite(uint64_t first_link_id, uint32_t update_count = 1);
WriteRequest MakeSessionWrite(SessionId session, uint64_t sequence, uint32_t update_count = 1);

inline VersionRange MakeRange(uint64_t first, uint64_t last) {
  return {Version(first), Version(last)};
}

// Empty until the call completes.
template <class Value>
using Future = std::shared_ptr<std::optional<Result<Value>>>;

// The directories of a stopped node. A power loss detaches them from the disk.
class MountedDisk {
 public:
  explicit MountedDisk(sim::Disk& disk) {
    for (const ServiceKind kind : kServiceKinds) directories_[kind] = disk.OpenDirectory(kind);
  }

  ServiceDirectories GetDirectories() const {
    return {*directories_.at(ServiceKind::kGateway), *directories_.at(ServiceKind::kLog),
            *directories_.at(ServiceKind::kForest), *directories_.at(ServiceKind::kShard)};
  }

 private:
  std::map<ServiceKind, std::unique_ptr<FileSystem>> directories_;
};

class LogCluster {
 public:
  // Starts all nodes and waits until every founder has joined.
  explicit LogCluster(size_t founder_count, const LogOptions& options = {}, uint64_t seed = 1,
                      size_t spare_count = 0);

  sim::World& world() { return world_; }
  sim::Network& network() { return world_.network(); }
  // Members read the options when they start.
  LogOptions& options() { return options_; }
  // The list that nodes get when they start; initially the founders.
  wire::LogMembers& known_members() { return known_members_; }
  // The founders and the spare nodes.
  const std::vector<NodeId>& members() const { return members_; }
  NodeId GetClientNode() const { return members_.size(); }
  sim::Machine& GetMachine(NodeId node) { return world_.GetMachine(node); }
  // `member` must be up.
  LogService& GetService(NodeId member);
  LogClient& GetClient();
  Runtime& GetClientRuntime();
  // On the members and the client, which must be up.
  void SetSlowNodes(const std::set<NodeId>& nodes);
  // Starts a node after the client's, which reads all updates as a forest replica does.
  NodeId AddSubscriber();
  // In version order.
  const std::vector<uint64_t>& GetReadLinkIds(NodeId subscriber);

  // The serving leader with the highest term.
  std::optional<NodeId> FindLeader();
  // These throw InvariantViolation after a long timeout.
  void WaitUntil(const std::function<bool()>& condition);
  NodeId WaitForLeader();
  // Waits until no change is in progress, and all running voters are active and have committed the
  // same entries.
  NodeId WaitUntilSettled();
  // Returns once `target`, in ascending order, are the voters.
  void ChangeMembers(const std::vector<NodeId>& target);
  NodeId GetOtherMember(NodeId member, size_t distance = 1) const {
    return (member + distance) % members_.size();
  }
  void RestartAll(sim::PowerLossMode mode = sim::PowerLossMode::kDropUnsynced);
  // Restarts the client in a partition with only `member`, which replaces any other partition.
  void IsolateWithNewClient(NodeId member);

  // Offline recovery.

  // Kills all members, and gives each one that has files the membership file of a node. In its map,
  // all members have all roles, and slot i is only on node i.
  void StopForRecovery();
  wire::DirectorySummary ReadSummary(NodeId member);
  // Sets options.generation_id and options.unix_time_ms.
  wire::RecoveryPlan MakePlan(const std::vector<NodeId>& survivors, RecoveryOptions options = {});
  ApplyResult ApplyPlan(NodeId member, const wire::RecoveryPlan& plan);
  // All of these steps. Then starts only `survivors`, and waits until they have settled.
  wire::RecoveryPlan RecoverFrom(const std::vector<NodeId>& survivors);

  // Calls a method of the client whose last parameter is a Callback<Value>.
  template <class Value, class Method, class... Arguments>
  Future<Value> StartCall(Method method, Arguments&&... arguments) {
    auto future = std::make_shared<std::optional<Result<Value>>>();
    (GetClient().*method)(std::forward<Arguments>(arguments)...,
                          [future](Result<Value> result) { *future = std::move(result); });
    return future;
  }
  template <class Value>
  Result<Value> WaitForResult(const Future<Value>& future) {
    WaitUntil([&] { return future->has_value(); });
    return **future;
  }

  Future<VersionRange> StartWrite(WriteRequest request) {
    return StartCall<VersionRange>(&LogClient::Write, std::move(request));
  }
  Result<VersionRange> Write(WriteRequest request) {
    return WaitForResult(StartWrite(std::move(request)));
  }
  Result<SessionId> CreateSession() {
    return WaitForResult(StartCall<SessionId>(&LogClient::CreateSession));
  }
  Result<Epoch> CommitDelta(uint64_t epoch, uint64_t version, std::string payload = "delta") {
    const DeltaRecord delta{Epoch(epoch), Version(version), 7, std::move(payload)};
    return WaitForResult(StartCall<Epoch>(&LogClient::CommitDelta, delta));
  }
  Result<LogBounds> ReadBounds() {
    return WaitForResult(StartCall<LogBounds>(&LogClient::ReadBounds));
  }
  // Retries while the error is UNAVAILABLE.
  Result<ReadResult> Read(const ReadRequest& request);
  // Returns the link ids of all committed updates after `after_version`, in version order.
  std::vector<uint64_t> ReadLinkIds(Version after_version = {});
  // Commits a delta that covers all updates, and truncates the log up to it on all members.
  void TruncateAll();

 private:
  sim::World world_;
  LogOptions options_;
  std::vector<NodeId> members_;
  wire::LogMembers known_members_;
  uint64_t plan_count_ = 0;
  NodeId subscriber_count_ = 0;
};

// The defaults, except that acknowledgements do not wait for epochs.
LogOptions MakeOptionsWithoutEpochs();

// Returns nullopt for a value.
template <class Value>
std::optional<wire::ErrorCode> GetErrorCode(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// Makes Result::value() report the error.
[[noreturn]] void throw_exception_from_error(  // NOLINT(readability-identifier-naming)
    const Error& error, const boost::source_location& location);

}  // namespace spantree
