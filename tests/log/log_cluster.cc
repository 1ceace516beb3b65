#include "log/log_cluster.h"

#include <numeric>

#include "cluster/control/membership_file.h"
#include "cluster/topology/node_table.h"
#include "graph/check.h"
#include "io/logging.h"
#include "log/recovery_authority.h"
#include "log/version_gap.h"
#include "log/witness.h"

namespace spantree {
namespace {

// Returns the version of the last record.
Version AppendLinkIds(const ReadResult& result, Version after_version,
                      std::vector<uint64_t>& link_ids) {
  for (const UpdateRecord& record : result.updates) {
    SPANTREE_CHECK(record.from_version == after_version, "from_version={} after_version={}",
                   record.from_version, after_version);
    for (const Update& update : DecodeUpdates(record.encoded_updates)) {
      link_ids.push_back(update.link.id.value);
    }
    after_version = record.version;
  }
  return after_version;
}

// The members are the only nodes, so a recovery or a member change waits for no other.
struct MemberService : Service, RecoveryAuthority {
  MemberService(Runtime& runtime, const wire::LogMembers& members, const wire::History& history,
                NodeId client, const LogOptions& options)
      : rpc(runtime),
        witness(history, /*is_confirmed=*/true),
        log(rpc, monitor, witness, *this, members, {{client, ServiceKind::kGateway}}, options) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc.HandleReply(message)) return;
    log.HandleMessage({sender, message.request_id()}, std::move(*message.mutable_log()));
    log.SetWitnessedIndex(UINT64_MAX);
  }
  std::optional<std::string> FindObstacle(const RecoveryAttempt& /*attempt*/) override {
    return std::nullopt;
  }
  wire::LogMembers GetKnownMembers() const override { return {}; }
  std::string DescribeNodes(std::span<const NodeId> nodes) const override {
    return fmt::to_string(fmt::join(nodes, ","));
  }

  Rpc rpc;
  FailureMonitor monitor{rpc.runtime().GetAddress().node, {}};  // Idle, so it knows no node.
  Witness witness;
  LogService log;
};

struct ClientService : Service {
  ClientService(Runtime& runtime, const wire::LogMembers& members, const RelayOptions& options)
      : rpc(runtime), client(rpc, monitor, members, options) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc.HandleReply(message)) return;
    client.HandleMessage({sender, message.request_id()}, *message.mutable_log());
  }

  Rpc rpc;
  FailureMonitor monitor{rpc.runtime().GetAddress().node, {}};  // Idle, so it knows no node.
  LogClient client;
};

struct SubscriberService : ClientService {
  using ClientService::ClientService;

  void ReadRecords() {
    client.Read(
        {.after_version = Version(link_ids.size()), .subscription = SubscriptionKind::kIdle},
        [this](const Result<ReadResult>& result) {
          if (result) AppendLinkIds(*result, Version(link_ids.size()), link_ids);
          ReadRecords();
        });
  }

  std::vector<uint64_t> link_ids;
};

}  // namespace

WriteRequest MakeWrite(uint64_t first_link_id, uint32_t update_count) {
  WriteRequest request{.update_count = update_count};
  for (uint32_t offset = 0; offset < update_count; ++offset) {
    AppendEncodedUpdate(Update::MakePut({LinkId(first_link_id + offset), SiteId(1), SiteId(2)}),
                        request.encoded_updates);
  }
  return request;
}

WriteRequest MakeSessionWrite(SessionId session, uint64_t sequence, uint32_t update_count) {
  WriteRequest request = MakeWrite(sequence, update_count);
  request.session = session;
  request.sequence = sequence;
  return request;
}

// No epoch raises the backlog limit, so it starts above 1,000,000 updates.
LogOptions MakeOptionsWithoutEpochs() {
  return {.burst_backlog_updates = 1'000'001, .acknowledges_before_epoch = true};
}

void throw_exception_from_error(const Error& error, const boost::source_location&) {
  throw std::runtime_error(fmt::format("{}: {}", wire::ErrorCode_Name(error.code), error.message));
}

LogCluster::LogCluster(size_t founder_count, const LogOptions& options, uint64_t seed,
                       size_t spare_count)
    : world_(seed), options_(options), members_(founder_count + spare_count) {
  SetMinimumSeverity(Severity::kOff);
  std::iota(members_.begin(), members_.end(), 0);
  known_members_ = MakeFoundingMembers({members_.begin(), members_.begin() + founder_count});
  for (size_t index = 0; index < members_.size(); ++index) {
    world_.AddMachine({ServiceKind::kLog}, [this](Runtime& runtime) {
      const MountedDisk disk(GetMachine(runtime.GetAddress().node).disk());
      const Membership membership =
          ReadMembership(disk.GetDirectories().gateway).value_or(Membership());
      const wire::LogMembers& members = std::ranges::max(
          known_members_, membership.placement.log_members(), {}, &wire::LogMembers::revision);
      return std::make_unique<MemberService>(runtime, members, membership.history, GetClientNode(),
                                             options_);
    });
  }
  world_.AddMachine({ServiceKind::kGateway}, [this](Runtime& runtime) {
    return std::make_unique<ClientService>(runtime, known_members_, options_.relay);
  });
  for (NodeId node = 0; node <= GetClientNode(); ++node) GetMachine(node).Start();
  WaitUntilSettled();
}

LogService& LogCluster::GetService(NodeId member) {
  return dynamic_cast<MemberService&>(*GetMachine(member).FindService(ServiceKind::kLog)).log;
}

LogClient& LogCluster::GetClient() {
  Service& service = *GetMachine(GetClientNode()).FindService(ServiceKind::kGateway);
  return dynamic_cast<ClientService&>(service).client;
}

Runtime& LogCluster::GetClientRuntime() {
  Service& service = *GetMachine(GetClientNode()).FindService(ServiceKind::kGateway);
  return dynamic_cast<ClientService&>(service).rpc.runtime();
}

void LogCluster::SetSlowNodes(const std::set<NodeId>& nodes) {
  for (const NodeId member : members_) {
    Service& service = *GetMachine(member).FindService(ServiceKind::kLog);
    dynamic_cast<MemberService&>(service).monitor.SetSlowNodes(nodes);
  }
  Service& service = *GetMachine(GetClientNode()).FindService(ServiceKind::kGateway);
  dynamic_cast<ClientService&>(service).monitor.SetSlowNodes(nodes);
}

NodeId LogCluster::AddSubscriber() {
  const NodeId node = GetClientNode() + ++subscriber_count_;
  world_.AddMachine({ServiceKind::kForest, ServiceKind::kGateway}, [this](Runtime& runtime) {
    auto service = std::make_unique<SubscriberService>(runtime, known_members_, options_.relay);
    if (runtime.GetAddress().service == ServiceKind::kForest) service->ReadRecords();
    return service;
  });
  GetMachine(node).Start();
  return node;
}

const std::vector<uint64_t>& LogCluster::GetReadLinkIds(NodeId subscriber) {
  Service& service = *GetMachine(subscriber).FindService(ServiceKind::kForest);
  return dynamic_cast<SubscriberService&>(service).link_ids;
}

std::optional<NodeId> LogCluster::FindLeader() {
  std::optional<NodeId> leader;
  for (const NodeId member : members_) {
    if (!GetMachine(member).IsUp() || GetMachine(member).is_paused()) continue;
    if (!GetService(member).IsServingLeader()) continue;
    if (!leader || GetService(member).GetStatus().term > GetService(*leader).GetStatus().term) {
      leader = member;
    }
  }
  return leader;
}

void LogCluster::WaitUntil(const std::function<bool()>& condition) {
  SPANTREE_CHECK(world_.RunUntil(condition, std::chrono::seconds(60)), "timeout at time_us={}",
                 world_.GetTime().count());
}

NodeId LogCluster::WaitForLeader() {
  WaitUntil([this] { return FindLeader().has_value(); });
  return *FindLeader();
}

NodeId LogCluster::WaitUntilSettled() {
  WaitUntil([this] {
    const std::optional<NodeId> leader = FindLeader();
    if (!leader) return false;
    const LogStatus status = GetService(*leader).GetStatus();
    const wire::LogMembers& members = GetService(*leader).GetMembers();
    return members.target().empty() && std::ranges::all_of(members.voters(), [&](NodeId member) {
             if (!GetMachine(member).IsUp()) return true;
             const LogStatus member_status = GetService(member).GetStatus();
             return std::ranges::count(status.active_members, member) == 1 &&
                    member_status.state != "rejoining" &&
                    member_status.commit_index == status.commit_index;
           });
  });
  return *FindLeader();
}

void LogCluster::ChangeMembers(const std::vector<NodeId>& target) {
  while (!std::ranges::equal(GetService(WaitUntilSettled()).GetMembers().voters(), target)) {
    GetService(WaitForLeader()).ChangeMembers(target);
    world_.RunFor(std::chrono::milliseconds(100));
  }
}

void LogCluster::RestartAll(sim::PowerLossMode mode) {
  for (const NodeId member : members_) GetMachine(member).CutPower(mode);
  for (const NodeId member : members_) GetMachine(member).Start();
}

void LogCluster::IsolateWithNewClient(NodeId member) {
  network().Heal();
  world_.Isolate({member, GetClientNode()});
  GetMachine(GetClientNode()).Crash();
  GetMachine(GetClientNode()).Start();
}

void LogCluster::StopForRecovery() {
  wire::Placement placement;
  *placement.mutable_log_members() = known_members_;
  placement.set_next_node_id(members_.size());
  for (const NodeId member : members_) {
    wire::NodeInfo& node = *placement.add_nodes();
    node.set_id(member);
    node.mutable_address()->set_host("original");
    node.mutable_address()->set_port(member);
    SetRoles(node, {.log = true, .forest = true, .shard = true});
    *placement.add_founding_seeds() = node.address();
    for (wire::ReplicaSet* replicas : {placement.mutable_forest(), placement.add_slots()}) {
      replicas->add_nodes(member);
      replicas->add_home_nodes(member);
    }
  }
  for (const NodeId member : members_) {
    GetMachine(member).Crash();
    const MountedDisk disk(GetMachine(member).disk());
    const ServiceDirectories directories = disk.GetDirectories();
    if (directories.log.ListFiles().empty() || ReadMembership(directories.gateway)) continue;
    WriteMembership(directories.gateway, {.node = member, .placement = placement});
  }
}

wire::DirectorySummary LogCluster::ReadSummary(NodeId member) {
  return ReadDirectorySummary(MountedDisk(GetMachine(member).disk()).GetDirectories());
}

wire::RecoveryPlan LogCluster::MakePlan(const std::vector<NodeId>& survivors,
                                        RecoveryOptions options) {
  std::vector<wire::DirectorySummary> summaries(survivors.size());
  std::ranges::transform(survivors, summaries.begin(),
                         std::bind_front(&LogCluster::ReadSummary, this));
  options.generation_id = MixBits(++plan_count_);
  options.unix_time_ms = kOriginUnixTimeMs + world_.GetTime() / std::chrono::milliseconds(1);
  return PlanRecovery(summaries, options);
}

ApplyResult LogCluster::ApplyPlan(NodeId member, const wire::RecoveryPlan& plan) {
  return ApplyRecoveryPlan(MountedDisk(GetMachine(member).disk()).GetDirectories(), plan);
}

wire::RecoveryPlan LogCluster::RecoverFrom(const std::vector<NodeId>& survivors) {
  StopForRecovery();
  wire::RecoveryPlan plan = MakePlan(survivors);
  for (const NodeId member : survivors) ApplyPlan(member, plan);
  for (const NodeId member : survivors) GetMachine(member).Start();
  WaitUntilSettled();
  return plan;
}

Result<ReadResult> LogCluster::Read(const ReadRequest& request) {
  for (int attempt = 0;; ++attempt) {
    Result<ReadResult> result = WaitForResult(StartCall<ReadResult>(&LogClient::Read, request));
    if (GetErrorCode(result) != wire::UNAVAILABLE || attempt == 100) return result;
  }
}

std::vector<uint64_t> LogCluster::ReadLinkIds(Version after_version) {
  const Version last_version = ReadBounds().value().last_version;
  std::vector<uint64_t> link_ids;
  while (after_version < last_version) {
    after_version =
        AppendLinkIds(Read({.after_version = after_version}).value(), after_version, link_ids);
  }
  return link_ids;
}

void LogCluster::TruncateAll() {
  const LogBounds bounds = ReadBounds().value();
  const Epoch epoch = CommitDelta(bounds.last_epoch.value + 1, bounds.last_version.value).value();
  LogService& leader = GetService(WaitForLeader());
  leader.ProposeTruncation(bounds.last_version, epoch, leader.GetPlacement().revision());
  world_.RunFor(std::chrono::milliseconds(200));
}

}  // namespace spantree
