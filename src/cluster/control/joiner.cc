#include "cluster/control/joiner.h"

#include <algorithm>
#include <ranges>

#include "cluster/history/census.h"
#include "io/logging.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMinRequestInterval = milliseconds(20);
constexpr Duration kMaxRequestInterval = seconds(1);
// A seed gets about 600 requests per second from 1,000 expected nodes.
constexpr Duration kRequestIntervalPerNode = milliseconds(2);
// After the first map, the other seeds get this long to return a newer one.
constexpr Duration kNewerMapTimeout = milliseconds(50);
constexpr Duration kProgressInterval = seconds(5);
constexpr size_t kMaxContactCount = 2 * kMaxSeedCount;

Error MakeFoundedError() {
  return {wire::UNAVAILABLE, "waiting for this node to join the new cluster"};
}

}  // namespace

Error Joiner::Contact::MakeWaitError() const {
  return {wire::UNAVAILABLE, fmt::format("waiting for seed {}: {}", FormatAddress(address), state)};
}

Joiner::Joiner(Runtime& runtime, wire::JoinRequest request, Duration founding_delay,
               Callback<Membership> callback)
    : rpc_(runtime),
      request_(std::move(request)),
      callback_(std::move(callback)),
      founders_(runtime, request_.plan(), founding_delay) {
  request_.set_boot_nonce(runtime.GetRandom() | 1);
  request_.mutable_node()->set_join_nonce(request_.boot_nonce());
  for (const wire::PeerAddress& seed : request_.plan().seeds()) AddContact(seed);
  runtime.Schedule(kProgressInterval, [this] { ReportProgress(); });
}

void Joiner::AddContact(const wire::PeerAddress& address) {
  if (contacts_.size() >= kMaxContactCount) return;
  const auto [entry, is_new] = contacts_.try_emplace(GetAddressKey(address), Contact{address});
  if (is_new) PollContact(entry->second);
}

// The next request does not wait for the reply, which is lost if the seed has just joined.
void Joiner::PollContact(Contact& contact) {
  if (!callback_) return;
  if (!membership_) SendRequest(contact, std::nullopt, [](const wire::JoinReply&) {});
  const Duration interval =
      std::max(std::clamp<Duration>(GetUptime() / 4, kMinRequestInterval, kMaxRequestInterval),
               std::min(kRequestIntervalPerNode * request_.plan().expected_node_count(),
                        kFounderTimeout / 5));
  // Simultaneous requests would make all seeds spend their map bandwidth on the same nodes.
  const Duration jitter(rpc_.runtime().GetRandom() % (interval.count() / 4));
  rpc_.runtime().Schedule(interval - jitter, [this, &contact] { PollContact(contact); });
}

void Joiner::SendRequest(Contact& contact, const std::optional<wire::FoundingRequest>& founding,
                         std::function<void(const wire::JoinReply&)> on_reply) {
  wire::Message message;
  wire::JoinRequest& request = *AddMembership(message).mutable_join_request() = request_;
  if (founding) *request.mutable_founding() = *founding;
  if (const std::set<uint64_t> clusters = ListClusters();
      clusters.size() == 1 && HasHeardAllContacts() &&
      !IsOutdated(*clusters.begin(), contact.generation)) {
    request.set_admitting_cluster_id(*clusters.begin());
  }
  rpc_.Call(RegisterAlias(rpc_.runtime(), contact.address), std::move(message), kJoinCallTimeout,
            [this, &contact, on_reply = std::move(on_reply)](const Result<wire::Message>& result) {
              HandleReply(contact, result);
              on_reply(result ? result->cluster().membership().join_reply()
                              : wire::JoinReply::default_instance());
            });
}

// The first call gets the seed's boot nonce and clock, which bound the validity of the second.
void Joiner::RequestFounding(uint32_t request_id, const std::function<void(Error)>& callback) {
  if (const auto error = CheckOwnEvidence(request_id)) return callback(*error);
  Contact& seed = contacts_.begin()->second;
  const auto report_result = [this, &seed, request_id, callback](const wire::JoinReply& reply) {
    const wire::Error& error = reply.founding_error();
    callback(CheckOwnEvidence(request_id)
                 .value_or(reply.has_founding_error() ? Error{error.code(), error.message()}
                                                      : seed.MakeWaitError()));
  };
  SendRequest(seed, std::nullopt, [this, &seed, request_id, report_result](const auto& reply) {
    if (!seed.boot_nonce) return report_result(reply);
    wire::FoundingRequest founding;
    founding.set_request_id(request_id);
    founding.set_seed_boot_nonce(reply.boot_nonce());
    founding.set_seed_uptime_us(reply.uptime_us());
    SendRequest(seed, founding, report_result);
  });
}

void Joiner::HandleReply(Contact& contact, const Result<wire::Message>& result) {
  contact.boot_nonce.reset();
  contact.has_replied = true;
  if (!result) {
    const Error& error = result.error();
    contact.state = error.code == wire::TIMEOUT ? Contact().state : error.message;
    if (error.code != wire::INVALID_ARGUMENT) return;
    contact.refusal = error;
    contact.cluster_id.reset();
    return FinishIfAllRefuse();
  }
  const wire::JoinReply& reply = result->cluster().membership().join_reply();
  contact.refusal.reset();
  contact.cluster_id.reset();
  if (reply.has_cluster_id()) {
    contact.cluster_id = reply.cluster_id();
    contact.generation = {reply.forced_count(), reply.generation_id()};
    RecordCluster(reply.cluster_id(), contact.address);
    contact.state =
        fmt::format("its cluster has not admitted this node yet (id {:016x})", reply.cluster_id());
  } else if (!HasOwnPlan(reply.plan())) {
    contact.state = "it has other --seeds, --expect-nodes, --log-members, --slots or --cells";
  } else {
    contact.state = "it is waiting too";
    contact.boot_nonce = reply.boot_nonce();
  }
  ChooseMembership(reply);
}

// The address of one seed may have been reused for another cluster.
void Joiner::FinishIfAllRefuse() {
  if (GetUptime() < kListeningDuration) return;
  std::optional<Error> refusal;
  for (const auto& [key, contact] : contacts_) {
    if (IsSameAddress(contact.address, request_.node().address())) continue;
    if (!contact.refusal) return;
    refusal = contact.refusal;
  }
  if (refusal) Finish(*refusal);
}

bool Joiner::HasHeardAllContacts() const {
  return std::ranges::all_of(contacts_ | std::views::values, &Contact::has_replied);
}

std::set<uint64_t> Joiner::ListClusters() const {
  std::set<uint64_t> cluster_ids;
  for (const auto& [key, contact] : contacts_) {
    if (contact.cluster_id) cluster_ids.insert(*contact.cluster_id);
  }
  return cluster_ids;
}

bool Joiner::IsOutdated(uint64_t cluster_id, const Generation& generation) const {
  return std::ranges::any_of(contacts_ | std::views::values, [&](const Contact& contact) {
    return contact.cluster_id == cluster_id && contact.generation > generation;
  });
}

void Joiner::ChooseMembership(const wire::JoinReply& reply) {
  const wire::NodeInfo* entry = FindNodeByAddress(reply.placement(), request_.node().address());
  const Generation generation(reply.forced_count(), reply.generation_id());
  if (entry == nullptr || IsOutdated(reply.cluster_id(), generation)) return;
  // Emptying is the remedy for a superseded node, so it must not return to that history while it
  // can hear another. The revisions of their maps are not comparable.
  if (reply.history().has_superseded_by() && (membership_ || GetUptime() < kListeningDuration))
    return;
  if (membership_ && membership_->placement.cluster_id() != reply.cluster_id()) {
    is_listed_twice_ = true;
    return;
  }
  if (!membership_) rpc_.runtime().Schedule(kNewerMapTimeout, [this] { FinishJoining(); });
  if (!membership_ || reply.placement().revision() > membership_->placement.revision()) {
    // A map that is newer than this boot is current, and the node has had no disk to lose.
    const bool is_new = entry->join_nonce() == request_.boot_nonce();
    membership_ = {entry->id(), reply.placement(), reply.history(), is_new,
                   is_new && reply.placement().revision() == 0};
    membership_generation_ = generation;
  }
}

void Joiner::FinishJoining() {
  if (IsOutdated(membership_->placement.cluster_id(), membership_generation_)) {
    return membership_.reset();
  }
  if (!is_listed_twice_) return Finish(*membership_);
  Finish(Error{wire::INVALID_ARGUMENT,
               fmt::format("two clusters named {} list the address {}; remove this node from one "
                           "of them with `spantree nodes remove`",
                           request_.cluster_name(), FormatAddress(request_.node().address()))});
}

void Joiner::HandleMessage(Address sender, wire::Message message) {
  if (rpc_.HandleReply(message)) return;
  const Caller caller{sender, message.request_id()};
  const wire::MembershipMessage& body = message.cluster().membership();
  if (body.has_address_probe()) ReplyWithState(caller, {});
  if (body.has_join_request()) HandleRequest(caller, body.join_request());
  if (body.has_cluster_notice()) HandleNotice(body.cluster_notice());
}

void Joiner::HandleRequest(const Caller& caller, const wire::JoinRequest& request) {
  if (!CheckClusterName(rpc_, caller, request, request_)) return;
  if (request.has_cluster_id()) RecordCluster(request.cluster_id(), request.node().address());
  if (!IsFirstSeed() || !HasOwnPlan(request.plan())) return ReplyWithState(caller, request);
  const auto add_founder = [this, caller, request] {
    founders_.AddFounder(request);
    ReplyWithState(caller, request);
  };
  if (founders_.HasFounder(request)) return add_founder();
  VerifyAddress(rpc_, caller, request, add_founder);
}

void Joiner::HandleNotice(const wire::ClusterNotice& notice) {
  if (notice.cluster_name() != request_.cluster_name()) return;
  RecordCluster(notice.cluster_id(), notice.sender());
  notice_sender_ = notice.sender();
  // A removed node joins again only through the seeds that the operator has given it.
  if (notice.lists_receiver()) AddContact(notice.sender());
}

void Joiner::RecordCluster(uint64_t cluster_id, const wire::PeerAddress& member_address) {
  if (std::exchange(known_cluster_id_, cluster_id) == cluster_id) return;
  request_.set_cluster_evidence(fmt::format(
      "the node at {} has heard from a member of the cluster {} (id {:016x}) at {}; for a new "
      "cluster, choose another --cluster-name and --seeds, or stop that cluster and then restart "
      "the waiting nodes",
      FormatAddress(request_.node().address()), request_.cluster_name(), cluster_id,
      FormatAddress(member_address)));
}

void Joiner::ReplyWithState(const Caller& caller, const wire::JoinRequest& request) {
  wire::Message message;
  wire::JoinReply& reply = *AddMembership(message).mutable_join_reply();
  if (request.has_founding()) {
    const Error error = TryFoundCluster(request);
    reply.mutable_founding_error()->set_code(error.code);
    reply.mutable_founding_error()->set_message(error.message);
  }
  reply.set_uptime_us(GetUptime().count());
  reply.set_boot_nonce(request_.boot_nonce());
  *reply.mutable_plan() = request_.plan();
  rpc_.Reply(caller, std::move(message));
}

bool Joiner::HasOwnPlan(const wire::FoundingPlan& plan) const {
  return plan.SerializeAsString() == request_.plan().SerializeAsString();
}

bool Joiner::IsFirstSeed() const {
  return !known_cluster_id_ && contacts_.begin()->second.boot_nonce == request_.boot_nonce();
}

std::optional<Error> Joiner::CheckOwnEvidence(uint32_t request_id) const {
  if (known_cluster_id_ && CheckFoundingRequestId(*known_cluster_id_, request_id)) {
    return MakeFoundedError();
  }
  if (request_.cluster_evidence().empty()) return std::nullopt;
  return Error{wire::CLUSTER_EXISTS, request_.cluster_evidence()};
}

Error Joiner::TryFoundCluster(const wire::JoinRequest& request) {
  const wire::FoundingRequest& founding = request.founding();
  if (const auto error = CheckOwnEvidence(founding.request_id())) return *error;
  if (!callback_ || !IsFirstSeed() || !founders_.HasFounder(request) ||
      founding.seed_boot_nonce() != request_.boot_nonce() ||
      Duration(founding.seed_uptime_us()) < GetUptime() - kJoinCallTimeout) {
    return {wire::UNAVAILABLE,
            fmt::format("waiting for seed {}: it has not reached its own address in --seeds, or "
                        "the request arrived late",
                        FormatAddress(request_.node().address()))};
  }
  founders_.RemoveExpiredFounders();
  if (const auto error = founders_.CheckClusterEvidence(founding.request_id())) return *error;
  std::vector<wire::PeerAddress> seed_addresses;
  for (const auto& [key, seed] : contacts_) {
    const wire::PeerAddress* address = founders_.FindAddress(seed.boot_nonce.value_or(0));
    if (address == nullptr) return seed.MakeWaitError();
    seed_addresses.push_back(*address);
  }
  if (const auto error = founders_.CheckFounderCount()) return *error;

  Result<wire::Placement> placement = founders_.CreatePlacement(founding.request_id());
  if (!placement) return placement.error();
  placement->mutable_founding_seeds()->Assign(seed_addresses.begin(), seed_addresses.end());
  LogWarning(rpc_.runtime(),
             "founding the new, empty cluster {} (id {:016x}) with {} nodes and {} slots",
             request_.cluster_name(), placement->cluster_id(), placement->nodes_size(),
             placement->slots_size());
  RecordCluster(placement->cluster_id(), request_.node().address());
  Finish(Membership{FindNodeByAddress(*placement, request_.node().address())->id(),
                    *placement,
                    {},
                    /*is_confirmed=*/true,
                    /*is_founder=*/true});
  return MakeFoundedError();
}

std::string Joiner::DescribeWait() const {
  std::string text = "waiting to join";
  if (ListClusters().size() > 1) {
    text += fmt::format(" one of several clusters named {} (restart with the --seeds of only one)",
                        request_.cluster_name());
  } else if (notice_sender_) {
    text += fmt::format(
        " the cluster {}, which runs at {} (add that address to --seeds, or choose "
        "another --cluster-name for a new cluster)",
        request_.cluster_name(), FormatAddress(*notice_sender_));
  } else if (known_cluster_id_) {
    text += fmt::format(" the cluster {}", request_.cluster_name());
  } else if (!request_.cluster_evidence().empty()) {
    text += fmt::format(" a cluster ({})", request_.cluster_evidence());
  } else {
    text +=
        " a cluster (start the other nodes of an existing cluster, or found a new, empty one with "
        "`spantree cluster init`)";
  }
  for (const auto& [key, contact] : contacts_) {
    text += fmt::format("; seed {}: {}", FormatAddress(contact.address), contact.state);
  }
  return text;
}

void Joiner::ReportProgress() {
  if (!callback_) return;
  rpc_.runtime().Schedule(kProgressInterval, [this] { ReportProgress(); });
  LogWarning(rpc_.runtime(), "{}", DescribeWait());
}

void Joiner::Finish(Result<Membership> result) {
  if (callback_) std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace spantree
