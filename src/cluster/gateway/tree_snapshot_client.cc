#include "cluster/gateway/tree_snapshot_client.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cluster/codec/query_codec.h"
#include "cluster/member/published_view.h"
#include "io/map_result.h"
#include "rpc/balancer.h"

namespace spantree {
namespace {

using Snapshots = TreeSnapshotClient::Snapshots;
using Request = wire::TreeSnapshotRequest;

// A replica answers a PIN once it has reached the version and has built the view's path index.
constexpr Duration kReplicaTimeout = 4 * kMaxReadWait;

// The replies to one request.
class ReplyCollector {
 public:
  ReplyCollector(size_t quorum, Callback<Snapshots> callback)
      : quorum_(quorum), callback_(std::move(callback)) {}

  void AwaitReply(NodeId node, std::unique_ptr<NodeWatch> watch) {
    awaited_nodes_[node] = std::move(watch);
  }

  void AddReply(NodeId node, const Result<wire::Message>& reply) {
    if (awaited_nodes_.erase(node) == 0) return;
    if (reply) {
      ++success_count_;
      if (reply->cluster().tree_snapshot_reply().precedes_version()) ++preceding_count_;
      for (const auto& snapshot : reply->cluster().tree_snapshot_reply().snapshots())
        AddSnapshot(snapshot);
    } else if (error_.code == wire::UNAVAILABLE) {
      error_ = reply.error();
      if (error_.code == wire::TIMEOUT) error_.code = wire::UNAVAILABLE;
    }
    if (awaited_nodes_.empty()) std::exchange(callback_, nullptr)(GetResult());
  }

 private:
  void AddSnapshot(const wire::TreeSnapshot& encoded) {
    SnapshotInfo& snapshot = snapshots_[{encoded.version(), encoded.snapshot_id()}];
    const auto ttl = std::chrono::ceil<std::chrono::seconds>(Duration(encoded.ttl_us()));
    snapshot = {Version(encoded.version()), encoded.snapshot_id(), std::max(snapshot.ttl, ttl),
                snapshot.replica_count + 1};
  }

  Result<Snapshots> GetResult() const {
    // Two replicas have received each snapshot, so FIND may miss one if no other has restarted.
    const bool has_missed_no_snapshot = preceding_count_ > 0 && preceding_count_ + 1 >= quorum_;
    if (success_count_ < quorum_ && !has_missed_no_snapshot) {
      return Error{error_.code,
                   fmt::format("the request needs {} forest replicas, and succeeded on {}: {}",
                               quorum_, success_count_, error_.message)};
    }
    const auto snapshots = snapshots_ | std::views::values;
    return Snapshots(snapshots.begin(), snapshots.end());
  }

  const size_t quorum_;
  Callback<Snapshots> callback_;
  std::map<NodeId, std::unique_ptr<NodeWatch>> awaited_nodes_;
  size_t success_count_ = 0;
  size_t preceding_count_ = 0;  // Of the replies with precedes_version.
  std::map<std::pair<uint64_t, uint64_t>, SnapshotInfo> snapshots_;  // By version and id.
  Error error_{wire::UNAVAILABLE};  // Any other code is more specific, and is kept.
};

wire::TreeSnapshot EncodeSnapshot(Version version, uint64_t snapshot_id, Duration ttl) {
  wire::TreeSnapshot snapshot;
  snapshot.set_version(version.value);
  snapshot.set_snapshot_id(snapshot_id);
  snapshot.set_ttl_us(ttl.count());
  return snapshot;
}

Snapshots SelectSnapshots(Snapshots snapshots, const SnapshotCall& call) {
  std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) {
    return snapshot.version != call.version ||
           snapshot.snapshot_id != call.snapshot_id.value_or(snapshot.snapshot_id);
  });
  return snapshots;
}

Error MakeAmbiguityError(const Snapshots& snapshots) {
  const auto ids =
      snapshots | std::views::take(8) | std::views::transform(&SnapshotInfo::snapshot_id);
  return {wire::CONFLICT,
          fmt::format("{} snapshots have version {}, and other clients may use them; name one by "
                      "its snapshot_id, such as {}",
                      snapshots.size(), snapshots.front().version, fmt::join(ids, " or "))};
}

}  // namespace

size_t TreeSnapshotClient::GetReadQuorum() const {
  return std::clamp(service_.placement().forest().nodes_size() - 1, 1, 2);
}

size_t TreeSnapshotClient::GetWriteQuorum() const {
  return std::clamp(service_.placement().forest().nodes_size(), 1, 2);
}

void TreeSnapshotClient::Call(const SnapshotCall& call, Callback<Snapshots> callback) {
  switch (call.action) {
    case SnapshotCall::Action::kCreate:
      return CreateSnapshot(call, service_.runtime().GetTime() + kReplicaTimeout,
                            std::move(callback));
    case SnapshotCall::Action::kList:
      return CallReplicas(Request::LIST, {}, GetReadQuorum(), std::move(callback));
    case SnapshotCall::Action::kRenew:
      return RenewSnapshots(call, callback);
    case SnapshotCall::Action::kRelease:
      return ReleaseSnapshot(call, callback);
  }
}

void TreeSnapshotClient::ExplainAbsence(Version version, std::optional<uint64_t> snapshot_id,
                                        const Repeater& repeater,
                                        const std::function<void(Error)>& callback) {
  const auto report_result = [=](std::optional<std::string> obstacle) {
    if (obstacle) {
      return callback({wire::UNAVAILABLE,
                       fmt::format("the forest replicas that answered have no snapshot at version "
                                   "{}, but another may hold it: {}",
                                   version, *obstacle)});
    }
    Error error = MakeSnapshotExpiredError(version);
    if (snapshot_id)
      error.message = fmt::format("with snapshot_id {}, {}", *snapshot_id, error.message);
    callback(std::move(error));
  };
  ProveAbsence(EncodeSnapshot(version, snapshot_id.value_or(0), {}),
               service_.runtime().GetTime() + kMaxReadWait, repeater, report_result);
}

TreeSnapshotClient::Repeater TreeSnapshotClient::MakeRepeater(
    std::function<void()> send_request) const {
  return [this, nodes = service_.placement().forest().nodes(),
          send_request = std::move(send_request)] {
    if (std::ranges::is_permutation(nodes, service_.placement().forest().nodes())) return false;
    send_request();
    return true;
  };
}

void TreeSnapshotClient::WaitForMap(uint64_t revision, TimePoint deadline,
                                    const std::function<void(bool)>& callback) {
  if (service_.placement().revision() < revision) update_map_(service_.placement());
  const bool is_current = service_.placement().revision() >= revision;
  if (is_current || service_.runtime().GetTime() >= deadline) return callback(is_current);
  RequestMapFromLeader();
  service_.runtime().Schedule(service_.timeouts().retry_delay,
                              [=, this] { WaitForMap(revision, deadline, callback); });
}

// The periodic reports can take longer to deliver a map than a read may wait.
void TreeSnapshotClient::RequestMapFromLeader() {
  const std::optional<NodeId> leader = service_.log().leader();
  if (!leader || std::exchange(is_requesting_map_, true)) return;
  wire::Message request;
  request.mutable_cluster()->mutable_membership()->mutable_census_request()->set_placement_revision(
      service_.placement().revision());
  service_.rpc().Call({*leader, ServiceKind::kGateway}, std::move(request), kMaxReadWait,
                      [this](const Result<wire::Message>& reply) {
                        is_requesting_map_ = false;
                        if (reply)
                          update_map_(reply->cluster().membership().census_reply().placement());
                      });
}

void TreeSnapshotClient::ProveAbsence(const wire::TreeSnapshot& snapshot, TimePoint deadline,
                                      const Repeater& repeater, const ProofCallback& callback) {
  const auto retry = [=, this](const char* obstacle) {
    if (service_.runtime().GetTime() >= deadline) return callback(obstacle);
    service_.runtime().Schedule(service_.timeouts().probe_interval, [=, this] {
      ProveAbsence(snapshot, deadline, repeater, callback);
    });
  };
  const auto check_replies = [retry, callback](const Result<Snapshots>& snapshots) {
    if (!snapshots) return callback(snapshots.error().message);
    // The replicas apply an expiry or a release at slightly different times.
    snapshots->empty() ? callback(std::nullopt) : retry("it is being copied between replicas");
  };
  FindAllSnapshots(snapshot, deadline, repeater, check_replies);
}

// It needs the current map, since the forest may have moved while this node was cut off.
void TreeSnapshotClient::FindAllSnapshots(const wire::TreeSnapshot& snapshot, TimePoint deadline,
                                          const Repeater& repeater,
                                          const Callback<Snapshots>& callback) {
  service_.log().ReadBounds([=, this](const Result<LogBounds>& bounds) {
    if (!bounds) return callback(Error{wire::UNAVAILABLE, bounds.error().message});
    WaitForMap(bounds->placement_revision, deadline, [=, this](bool is_current) {
      if (!is_current)
        return callback(Error{wire::UNAVAILABLE, "the map of this node is outdated"});
      if (repeater()) return;
      // The replies to FIND have only ids.
      const auto add_version = [version = Version(snapshot.version())](Snapshots snapshots) {
        for (SnapshotInfo& found : snapshots) found.version = version;
        return snapshots;
      };
      CallReplicas(Request::FIND, snapshot, service_.placement().forest().nodes_size(),
                   MapResult<Snapshots>(callback, add_version));
    });
  });
}

void TreeSnapshotClient::CreateSnapshot(const SnapshotCall& call, TimePoint deadline,
                                        Callback<Snapshots> callback) {
  const wire::TreeSnapshot snapshot = EncodeSnapshot(
      Version(0), MakeSnapshotId(call.id_prefix, service_.runtime().GetRandom()), call.ttl);
  PinSnapshot(snapshot, [=, this, callback = std::move(callback)](Result<Snapshots> result) {
    if (result) return callback(std::move(result));
    const Error error = result.error();
    const bool may_exist = error.code == wire::OUTCOME_UNKNOWN;
    if ((error.code != wire::UNAVAILABLE && !may_exist) || service_.runtime().GetTime() >= deadline)
      return callback(error);
    // The failure of a later attempt does not make the outcome of this one known.
    const auto complete = [=](Result<Snapshots> later_result) {
      later_result || !may_exist ? callback(std::move(later_result)) : callback(error);
    };
    service_.runtime().Schedule(service_.timeouts().probe_interval,
                                [=, this] { CreateSnapshot(call, deadline, complete); });
  });
}

// The read index is taken after the replicas have started to record their views, so none of them
// has passed it unrecorded.
void TreeSnapshotClient::PinSnapshot(wire::TreeSnapshot snapshot,
                                     const Callback<Snapshots>& callback) {
  // Some replicas may still record views for it.
  const auto cancel_preparation = [this, snapshot, callback](const Error& error) {
    CallReplicas(Request::RELEASE, snapshot, 0, [](const Result<Snapshots>&) {});
    callback(error);
  };
  const auto check_pins = [this, snapshot, callback](Result<Snapshots> pins) {
    if (pins && pins->empty()) pins = Error{wire::UNAVAILABLE, "the snapshot has expired at once"};
    if (pins) return callback(std::move(pins));
    // A replica that misses the release may have pinned it, and then keeps it until its expiry.
    CallReplicas(Request::RELEASE, snapshot, service_.placement().forest().nodes_size(),
                 [callback, error = pins.error()](const Result<Snapshots>& releases) {
                   callback(releases || error.code != wire::UNAVAILABLE
                                ? error
                                : MakeUnknownOutcomeError(error));
                 });
  };
  const auto pin_read_index = [=, this](const Result<LogBounds>& bounds) mutable {
    if (!bounds) return cancel_preparation(bounds.error());
    snapshot.set_version(bounds->observable_version.value);
    CallReplicas(Request::PIN, snapshot, GetWriteQuorum(), check_pins);
  };
  CallReplicas(Request::PREPARE, snapshot, GetWriteQuorum(),
               [this, cancel_preparation, pin_read_index](const Result<Snapshots>& result) {
                 if (!result) return cancel_preparation(result.error());
                 service_.log().ReadBounds(pin_read_index);
               });
}

void TreeSnapshotClient::RenewSnapshots(const SnapshotCall& call,
                                        const Callback<Snapshots>& callback) {
  const Repeater repeater = MakeRepeater([=, this] { RenewSnapshots(call, callback); });
  const wire::TreeSnapshot request =
      EncodeSnapshot(call.version, call.snapshot_id.value_or(0), call.ttl);
  // Without an id, the replicas that answer must include one of the two that hold each snapshot.
  const size_t quorum = call.snapshot_id
                            ? GetReadQuorum()
                            : std::max(service_.placement().forest().nodes_size() - 1, 1);
  const auto check_renewals = [=, this](Result<Snapshots> renewals) {
    if (!renewals || !renewals->empty()) return callback(std::move(renewals));
    const auto report_error = [callback](const Error& error) {
      callback(error.code == wire::SNAPSHOT_EXPIRED ? error : MakeUnknownOutcomeError(error));
    };
    // It has ended since the listing. A repeated request could be refused.
    ExplainAbsence(call.version, call.snapshot_id, [] { return false; }, report_error);
  };
  CallReplicas(Request::LIST, {}, quorum, [=, this](const Result<Snapshots>& list) {
    if (!list) return callback(list.error());
    if (SelectSnapshots(*list, call).empty())
      return ExplainAbsence(call.version, call.snapshot_id, repeater, callback);
    ChangeSnapshots(Request::RENEW, request, quorum, check_renewals);
  });
}

void TreeSnapshotClient::ReleaseSnapshot(const SnapshotCall& call,
                                         const Callback<Snapshots>& callback) {
  const Repeater repeater = MakeRepeater([=, this] { ReleaseSnapshot(call, callback); });
  const auto release_match = [=, this](const Result<Snapshots>& list) {
    if (!list) return callback(list.error());
    const Snapshots matches = SelectSnapshots(*list, call);
    if (matches.size() > 1) return callback(MakeAmbiguityError(matches));
    if (matches.size() == 1) {
      return ChangeSnapshots(Request::RELEASE,
                             EncodeSnapshot(call.version, matches.front().snapshot_id, {}),
                             GetReadQuorum(), callback);
    }
    ExplainAbsence(call.version, call.snapshot_id, repeater, [callback](Error error) {
      error.code == wire::SNAPSHOT_EXPIRED ? callback(Snapshots()) : callback(std::move(error));
    });
  };
  if (call.snapshot_id) return CallReplicas(Request::LIST, {}, GetReadQuorum(), release_match);
  // If the caller's snapshot were missed, the only match would be that of another client.
  FindAllSnapshots(EncodeSnapshot(call.version, 0, {}), service_.runtime().GetTime() + kMaxReadWait,
                   repeater, [callback, release_match](const Result<Snapshots>& list) {
                     if (list) return release_match(list);
                     callback(Error{wire::UNAVAILABLE,
                                    "a release without snapshot_id must find all snapshots of its "
                                    "version, so pass the id: " +
                                        list.error().message});
                   });
}

void TreeSnapshotClient::ChangeSnapshots(Request::Action action, const wire::TreeSnapshot& snapshot,
                                         size_t quorum, const Callback<Snapshots>& callback) {
  CallReplicas(action, snapshot, quorum, [callback](Result<Snapshots> result) {
    result ? callback(std::move(result)) : callback(MakeUnknownOutcomeError(result.error()));
  });
}

void TreeSnapshotClient::CallReplicas(Request::Action action, const wire::TreeSnapshot& snapshot,
                                      size_t quorum, Callback<Snapshots> callback) {
  const auto& nodes = service_.placement().forest().nodes();
  if (nodes.empty()) return callback(Error{wire::UNAVAILABLE, "no forest replica is assigned"});
  wire::Message message;
  Request& request = *message.mutable_cluster()->mutable_forest_request()->mutable_tree_snapshot();
  request.set_action(action);
  *request.mutable_snapshot() = snapshot;
  // Only the calls own it, and each of them completes.
  const auto collector = std::make_shared<ReplyCollector>(quorum, std::move(callback));
  for (const NodeId node : nodes) {
    const auto record_failure = [weak_collector = std::weak_ptr(collector), node] {
      const Error error{wire::UNAVAILABLE, fmt::format("node {} is unreachable", node)};
      if (const auto owner = weak_collector.lock()) owner->AddReply(node, error);
    };
    collector->AwaitReply(node, std::make_unique<NodeWatch>(service_.failure_monitor(), node,
                                                            service_.runtime(), record_failure));
    service_.rpc().Call({node, ServiceKind::kQuery}, message, kReplicaTimeout,
                        std::bind_front(&ReplyCollector::AddReply, collector, node),
                        /*max_timeout=*/kReplicaTimeout);
  }
}

}  // namespace spantree
