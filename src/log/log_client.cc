#include "log/log_client.h"

#include "graph/parallel_for.h"
#include "io/checksum.h"
#include "log/messages.h"
#include "log/packed_updates.h"
#include "log/witness.h"

namespace spantree {
namespace {

constexpr size_t kUpdatesPerThread = 16'384;  // Unpacking them takes 0.3 ms.

// Adapts `callback` to a reply, from which `decode` extracts its value.
template <class Value, class Decoder>
Callback<wire::Message> DecodeReply(Callback<Value> callback, Decoder decode) {
  return [callback = std::move(callback), decode](const Result<wire::Message>& reply) {
    if (!reply) return callback(reply.error());
    callback(decode(reply->log()));
  };
}

Callback<wire::Message> DecodeDeltaReply(Epoch epoch, Callback<Epoch> callback) {
  return DecodeReply(std::move(callback), [epoch](const wire::LogMessage&) { return epoch; });
}

std::optional<Error> ValidateWrite(const WriteRequest& request) {
  if ((request.update_count == 0 && !request.source_offset) ||
      request.update_count > kMaxUpdatesPerRequest) {
    return Error{request.update_count == 0 ? wire::INVALID_ARGUMENT : wire::TOO_LARGE,
                 fmt::format("a request holds 1 to {} updates, not {}", kMaxUpdatesPerRequest,
                             request.update_count)};
  }
  if (request.session && request.sequence == 0) {
    return Error{wire::INVALID_ARGUMENT, "sequence is 0, but a session's sequences start at 1"};
  }
  return std::nullopt;
}

CallKind GetCallKind(const wire::CatalogRequest& request) {
  const bool is_read = request.has_find_site_names() || request.has_find_sources() ||
                       (request.has_add_site_names() && request.is_dry_run());
  return is_read ? CallKind::kRepeatable : CallKind::kIdempotentWrite;
}

wire::Message EncodeWriteRequest(WriteRequest request) {
  wire::Message message;
  wire::WriteProposal& write = *message.mutable_log()->mutable_proposal()->mutable_write();
  if (request.session) write.set_session(request.session->value);
  write.set_sequence(request.sequence);
  write.set_update_count(request.update_count);
  if (request.bulk_role != BulkRole::kNone && request.update_count > 0 &&
      EncodesOnlyPuts(request.encoded_updates)) {
    write.set_bulk_role(static_cast<uint32_t>(request.bulk_role));
  }
  if (!request.site_names.empty()) {
    write.set_site_names(std::move(request.site_names));
    *write.mutable_look_alike_keys() = std::move(request.look_alike_keys);
  }
  if (request.job_checksum) write.set_job_checksum(*request.job_checksum);
  if (request.source_offset) write.set_source_offset(std::move(*request.source_offset));
  write.set_encoded_updates(PackUpdates(std::move(request.encoded_updates)));
  write.set_payload_hash(ComputeChecksum(write.encoded_updates()));
  return message;
}

wire::Message EncodeReadRequest(const ReadRequest& request) {
  wire::Message message;
  wire::LogReadRequest& read = *message.mutable_log()->mutable_read_request();
  read.set_after_version(request.after_version.value);
  if (request.through_version) read.set_through_version(request.through_version->value);
  if (request.after_epoch) read.set_after_epoch(request.after_epoch->value);
  if (request.known_payload) read.set_known_delta_checksum(request.known_payload->checksum);
  if (request.filter) {
    read.set_slot(request.filter->index());
    read.set_slot_count(request.filter->count());
  }
  return message;
}

ReadResult DecodeReadReply(wire::LogReadReply& reply, const KnownPayload* known_payload) {
  ReadResult result{.bounds = DecodeBounds(reply.bounds())};
  size_t update_count = 0;
  for (wire::UpdateRecord& record : *reply.mutable_updates()) {
    result.updates.push_back({Version(record.from_version()), Version(record.version()),
                              std::move(*record.mutable_encoded_updates()),
                              static_cast<BulkRole>(record.bulk_role())});
    update_count += record.version() - record.from_version();
  }
  const size_t thread_count =
      std::min(GetComputeThreadCount(), 1 + update_count / kUpdatesPerThread);
  RunInParallel(result.updates.size(), thread_count, [&](size_t index) {
    std::string& bytes = result.updates[index].encoded_updates;
    bytes = UnpackUpdates(std::move(bytes));
  });
  for (wire::DeltaRecord& record : *reply.mutable_deltas()) {
    if (record.omits_payload()) record.set_payload(known_payload->bytes);
    result.deltas.push_back({Epoch(record.epoch()), Version(record.version()), record.coordinator(),
                             std::move(*record.mutable_payload())});
  }
  return result;
}

}  // namespace

KnownPayload::KnownPayload(std::string payload_bytes)
    : bytes(std::move(payload_bytes)), checksum(ComputeChecksum(bytes)) {}

LogClient::LogClient(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members,
                     const RelayOptions& relay_options, const Witness* witness)
    : rpc_(rpc),
      timeouts_(monitor.timeouts()),
      witness_(witness),
      leader_caller_(rpc, monitor, std::move(members)),
      read_balancer_(rpc, monitor),
      exchange_(rpc, monitor, relay_options) {}

void LogClient::SetMemberCacheBytes(uint64_t byte_count) {
  RelayOptions options = exchange_.options();
  options.max_cache_bytes = std::min(options.max_cache_bytes, byte_count);
  max_stream_bytes_ = options.GetMaxStreamBytes();
}

void LogClient::HandleMessage(const Caller& caller, wire::LogMessage& message) {
  if (exchange_.HandleMessage(caller, message) || !message.has_leader_hint()) return;
  leader_caller_.HandleHint(caller.address.node, message.leader_hint());
}

void LogClient::CreateSession(Callback<SessionId> callback) {
  wire::Message message;
  message.mutable_log()->mutable_proposal()->mutable_session();
  leader_caller_.Call(std::move(message), CallKind::kRepeatable,
                      DecodeReply(std::move(callback), [](const wire::LogMessage& reply) {
                        return SessionId(reply.proposal_reply().session());
                      }));
}

void LogClient::Write(WriteRequest request, Callback<VersionRange> callback) {
  if (const std::optional<Error> error = ValidateWrite(request)) return callback(*error);
  const bool is_large = request.encoded_updates.size() >= exchange_.options().min_proposal_bytes;
  const CallKind kind = request.session ? CallKind::kIdempotentWrite : CallKind::kAtMostOnceWrite;
  const auto message = std::make_shared<wire::Message>();
  AbandonmentCheck is_abandoned = std::exchange(request.is_abandoned, nullptr);
  Task encode = [message, request = std::move(request)]() mutable {
    *message = EncodeWriteRequest(std::move(request));
  };
  Task propose = [this, message, kind, is_abandoned = std::move(is_abandoned),
                  callback = std::move(callback)]() mutable {
    ProposePayload(std::move(*message), kind,
                   DecodeReply(std::move(callback),
                               [](const wire::LogMessage& reply) {
                                 return VersionRange{
                                     Version(reply.proposal_reply().first_version()),
                                     Version(reply.proposal_reply().last_version())};
                               }),
                   std::move(is_abandoned));
  };
  // Packing takes 50 ns per update, during which this thread must send the previous request's
  // chunks.
  if (is_large) {
    return rpc_.runtime().RunInBackground(Lane::kRouting, std::move(encode),
                                          lifetime_.Guard(std::move(propose)));
  }
  encode();
  propose();
}

// The leader is no relay, because it sends one copy to the subscribers. This node sends one too.
std::vector<NodeId> LogClient::ListRelays() const {
  std::vector<NodeId> nodes(members().voters().begin(), members().voters().end());
  std::erase_if(nodes, [self = rpc_.runtime().GetAddress().node, leader = leader()](NodeId node) {
    return node == self || node == leader;
  });
  return nodes;
}

// With a single relay, its failure would delay every payload until the leader fetches it.
bool LogClient::CanStreamPayload(size_t byte_count) const {
  return byte_count >= exchange_.options().min_proposal_bytes &&
         open_stream_bytes_ + byte_count <= max_stream_bytes_ && leader() &&
         leader() != rpc_.runtime().GetAddress().node && ListRelays().size() >= 2;
}

void LogClient::StreamPayload(wire::Proposal& proposal, std::span<const NodeId> forest_nodes,
                              Callback<wire::Message>& callback) {
  const Address self = rpc_.runtime().GetAddress();
  std::vector<NodeId> nodes = ListRelays();
  const size_t relay_count = nodes.size();
  for (const NodeId node : ListLogMembers(members())) {
    if (node != self.node && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  const wire::StreamRange range =
      exchange_.CreateStream(std::exchange(*GetProposedPayload(proposal), {}));
  exchange_.SendStream(range,
                       {MakeRelayGroup(ServiceKind::kLog, nodes, relay_count),
                        MakeRelayGroup(ServiceKind::kGateway, forest_nodes, forest_nodes.size())});
  if (IsLogMember(members(), self.node))
    exchange_.SendChunks(range, {self.node, ServiceKind::kLog});
  *proposal.mutable_reference() = range;
  proposal.set_source_node(self.node);
  proposal.set_source_service(static_cast<uint32_t>(self.service));
  open_stream_bytes_ += range.byte_count();
  callback = [this, range, callback = std::move(callback)](Result<wire::Message> reply) {
    open_stream_bytes_ -= range.byte_count();
    exchange_.cache().RemoveChunksThrough(range);
    callback(std::move(reply));
  };
}

// The followers relay a large payload to all members, and the leader gets a reference.
void LogClient::ProposePayload(wire::Message message, CallKind kind,
                               Callback<wire::Message> callback, AbandonmentCheck is_abandoned) {
  wire::Proposal& proposal = *message.mutable_log()->mutable_proposal();
  if (CanStreamPayload(GetProposedPayload(proposal)->size())) StreamPayload(proposal, {}, callback);
  leader_caller_.Call(std::move(message), kind, std::move(callback), std::move(is_abandoned));
}

void LogClient::ReceivePayload(Address source, const wire::StreamRange& range,
                               Callback<std::string> callback) {
  wire::Message message;
  *message.mutable_log()->mutable_proposal()->mutable_reference() = range;
  exchange_.resolver().ResolveMessage(
      source, std::move(message),
      [this, range, callback = std::move(callback)](Result<wire::Message> resolved) {
        exchange_.cache().RemoveChunksThrough(range);
        if (!resolved) return callback(resolved.error());
        callback(std::move(*GetProposedPayload(*resolved->mutable_log()->mutable_proposal())));
      });
}

void LogClient::CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) {
  const CallKind kind = GetCallKind(request);
  wire::Message message;
  *message.mutable_log()->mutable_proposal()->mutable_catalog() = std::move(request);
  leader_caller_.Call(
      std::move(message), kind,
      DecodeReply(std::move(callback), std::mem_fn(&wire::LogMessage::catalog_reply)));
}

void LogClient::StartRestore(const wire::Restore& restore, Callback<wire::Restore> callback) {
  wire::Message message;
  *message.mutable_log()->mutable_proposal()->mutable_restore() = restore;
  leader_caller_.Call(std::move(message), CallKind::kIdempotentWrite,
                      DecodeReply(std::move(callback), std::mem_fn(&wire::LogMessage::restore)));
}

wire::Message LogClient::EncodeDelta(DeltaRecord delta) const {
  wire::Message message;
  wire::DeltaRecord& record = *message.mutable_log()->mutable_proposal()->mutable_delta();
  record.set_epoch(delta.epoch.value);
  record.set_version(delta.version.value);
  record.set_coordinator(delta.coordinator);
  record.set_payload_hash(ComputeChecksum(delta.payload));
  record.set_payload(std::move(delta.payload));
  // The witness covers the delta's inputs. A leader of an earlier term is deposed and may lack
  // them, which release 0.2.0 does not check. It does refuse a proposal for another term.
  if (witness_ != nullptr) {
    message.mutable_log()->mutable_proposal()->set_term(
        witness_->GetHistory().last_position().term());
  }
  return message;
}

void LogClient::CommitDelta(DeltaRecord delta, Callback<Epoch> callback) {
  Callback<wire::Message> handle_reply = DecodeDeltaReply(delta.epoch, std::move(callback));
  ProposePayload(EncodeDelta(std::move(delta)), CallKind::kIdempotentWrite,
                 std::move(handle_reply));
}

wire::StreamRange LogClient::StreamDelta(DeltaRecord delta, std::span<const NodeId> forest_nodes,
                                         Callback<Epoch> callback) {
  Callback<wire::Message> handle_reply = DecodeDeltaReply(delta.epoch, std::move(callback));
  wire::Message message = EncodeDelta(std::move(delta));
  StreamPayload(*message.mutable_log()->mutable_proposal(), forest_nodes, handle_reply);
  wire::StreamRange range = message.log().proposal().reference();
  leader_caller_.Call(std::move(message), CallKind::kIdempotentWrite, std::move(handle_reply));
  return range;
}

void LogClient::ReadBounds(Callback<LogBounds> callback) {
  bounds_callbacks_.push_back(std::move(callback));
  // The calls made before the service next waits share one request.
  if (bounds_callbacks_.size() > 1) return;
  rpc_.runtime().Schedule(Duration(0), lifetime_.Guard([this] { SendBoundsRequest(); }));
}

void LogClient::SendBoundsRequest() {
  wire::Message message;
  message.mutable_log()->mutable_bounds_request();
  Callback<LogBounds> complete_all =
      [callbacks = std::exchange(bounds_callbacks_, {})](const Result<LogBounds>& bounds) {
        for (const Callback<LogBounds>& callback : callbacks) callback(bounds);
      };
  leader_caller_.Call(std::move(message), CallKind::kRepeatable,
                      DecodeReply(std::move(complete_all), [](const wire::LogMessage& reply) {
                        return DecodeBounds(reply.bounds());
                      }));
}

void LogClient::CallLeader(wire::Message request, CallKind kind, Callback<wire::Message> callback) {
  leader_caller_.Call(std::move(request), kind, std::move(callback));
}

void LogClient::Read(const ReadRequest& request, Callback<ReadResult> callback) {
  // An election suggests that the former leader has failed, before the monitor can know it.
  auto list_nodes = [this, prefer_leader = request.prefer_leader,
                     rotates_followers = request.rotates_followers,
                     first_leader = leader_caller_.leader()] {
    std::vector<NodeId> nodes = ListReplicas(prefer_leader, rotates_followers);
    if (first_leader && first_leader != leader_caller_.leader() && nodes.size() > 1) {
      std::erase(nodes, *first_leader);
    }
    return nodes;
  };
  CallPolicy policy{.service = ServiceKind::kLog,
                    .list_nodes = std::move(list_nodes),
                    .review_reply = std::bind_front(&LogClient::ReviewReadReply, this),
                    .hedge_delay = timeouts_.GetResendDelay(),
                    .timeout = timeouts_.call_timeout,
                    .retry_timeout = timeouts_.probe_interval,
                    .transfer_timeout = kMaxTransferTimeout};
  auto decode = [known_payload = request.known_payload,
                 callback = std::move(callback)](Result<wire::Message> reply) {
    if (!reply) return callback(reply.error());
    callback(DecodeReadReply(*reply->mutable_log()->mutable_read_reply(), known_payload.get()));
  };
  wire::Message message = EncodeReadRequest(request);
  AddSubscription(request, message);
  read_balancer_.Call(std::move(message), std::move(policy),
                      [this, decode](Result<NodeReply> reply) {
                        if (!reply) return decode(reply.error());
                        can_subscribe_ = reply->message.log().read_reply().permits_subscription();
                        exchange_.resolver().ResolveMessage({reply->node, ServiceKind::kLog},
                                                            std::move(reply->message), decode);
                      });
}

// A member's node receives the chunks already, and reads from its own replica.
void LogClient::AddSubscription(const ReadRequest& request, wire::Message& message) const {
  const NodeId self = rpc_.runtime().GetAddress().node;
  if (request.subscription == SubscriptionKind::kNone || request.through_version ||
      !can_subscribe_ || IsLogMember(members(), self)) {
    return;
  }
  wire::Subscription& subscription =
      *message.mutable_log()->mutable_read_request()->mutable_subscription();
  subscription.set_node(self);
  subscription.set_version(request.after_version.value);
  subscription.set_is_busy(request.subscription == SubscriptionKind::kBusy);
}

// A node reads from its own replica if it has one. The others spread over the followers.
std::vector<NodeId> LogClient::ListReplicas(bool prefer_leader, bool rotates_followers) const {
  const NodeId self = rpc_.runtime().GetAddress().node;
  const std::optional<NodeId> leader = leader_caller_.leader();
  const int64_t period = rpc_.runtime().GetTime().time_since_epoch() / timeouts_.failure_timeout;
  const uint64_t reader = rotates_followers ? MixBits(MixBits(self) + period) : self;
  std::vector<NodeId> voters(members().voters().begin(), members().voters().end());
  const auto followers_end =
      std::ranges::stable_partition(voters, [&](NodeId node) { return node != leader; }).begin();
  const size_t follower_count = std::max<size_t>(followers_end - voters.begin(), 1);
  std::rotate(voters.begin(), voters.begin() + static_cast<int>(reader % follower_count),
              followers_end);
  const NodeId first = prefer_leader ? leader.value_or(self) : self;
  std::ranges::stable_partition(voters, [&](NodeId node) { return node == first; });
  return voters;
}

ReplyAction LogClient::ReviewReadReply(NodeId replica, Result<wire::Message>& reply) {
  if (!reply) {
    const wire::ErrorCode code = reply.error().code;
    if (code == wire::HISTORY_TRUNCATED) return ReplyAction::kComplete;
    leader_caller_.QueryMembers();  // The replica may have been removed.
    read_balancer_.PenalizeNode(replica, timeouts_.GetRefusalTimeout());
    return code == wire::INVALID_ARGUMENT ? ReplyAction::kFinishRound : ReplyAction::kRetry;
  }
  const wire::LogReadReply& records = reply->log().read_reply();
  leader_caller_.HandleHint(replica, records.hint());
  if (records.is_current()) return ReplyAction::kComplete;
  read_balancer_.PenalizeNode(replica, timeouts_.GetRefusalTimeout());
  // An empty result would tell the caller that it has everything.
  if (records.updates().empty() && records.deltas().empty()) {
    reply = Error{wire::UNAVAILABLE,
                  fmt::format("the log on node {} has no leader or is behind it", replica)};
  }
  return ReplyAction::kComplete;
}

}  // namespace spantree
