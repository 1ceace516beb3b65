#include "log/log_client.h"

#include "io/checksum.h"
#include "log/messages.h"
#include "log/packed_updates.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

// A dead replica costs this much lag. It doubles with each timeout, since a reply can be large.
constexpr Duration kMinReadTimeout = milliseconds(300);
constexpr Duration kMaxReadTimeout = milliseconds(4000);
// Such replies keep the timeout at three times their latency. During an import ten readers share a
// follower's bandwidth, and each timeout would waste a reply and move its reader to another member.
constexpr size_t kMinLargeReplyBytes = 1 << 20;
constexpr Duration kReadRetryDelay = milliseconds(20);
// After a timeout, the live members answer the ReplicaSelector's probes within this time.
constexpr Duration kProbeRoundTrip = milliseconds(10);

// Adapts `callback` to a reply, from which `decode` extracts its value.
template <class Value, class Decoder>
Callback<wire::Message> DecodeReply(Callback<Value> callback, Decoder decode) {
  return [callback = std::move(callback), decode](const Result<wire::Message>& reply) {
    if (!reply) return callback(reply.error());
    callback(decode(reply->log()));
  };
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

wire::Message EncodeReadRequest(const ReadRequest& request) {
  wire::Message message;
  wire::LogReadRequest& read = *message.mutable_log()->mutable_read_request();
  read.set_after_version(request.after_version.value);
  if (request.through_version) read.set_through_version(request.through_version->value);
  if (request.after_epoch) read.set_after_epoch(request.after_epoch->value);
  if (request.known_payload) read.set_known_delta_checksum(request.known_payload->checksum);
  if (request.filter) {
    read.set_slot(request.filter->slot);
    read.set_slot_count(request.filter->slot_count);
  }
  return message;
}

ReadResult DecodeReadReply(wire::LogReadReply& reply, const KnownPayload* known_payload) {
  ReadResult result{.bounds = DecodeBounds(reply.bounds())};
  for (wire::UpdateRecord& record : *reply.mutable_updates()) {
    result.updates.push_back({Version(record.from_version()), Version(record.version()),
                              UnpackUpdates(std::move(*record.mutable_encoded_updates())),
                              static_cast<BulkRole>(record.bulk_role())});
  }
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

LogClient::LogClient(Rpc& rpc, wire::LogMembers members)
    : rpc_(rpc),
      leader_caller_(rpc, std::move(members)),
      selector_(rpc, leader_caller_),
      read_timeout_(kMinReadTimeout) {}

void LogClient::HandleMessage(Address sender, const wire::LogMessage& message) {
  if (!message.has_leader_hint()) return;
  leader_caller_.HandleHint(sender.node, message.leader_hint());
  ExpireReadsAtFormerLeader();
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
  leader_caller_.Call(
      std::move(message), request.session ? CallKind::kIdempotentWrite : CallKind::kAtMostOnceWrite,
      DecodeReply(std::move(callback),
                  [](const wire::LogMessage& reply) {
                    return VersionRange{Version(reply.proposal_reply().first_version()),
                                        Version(reply.proposal_reply().last_version())};
                  }),
      std::move(request.is_abandoned));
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

void LogClient::CommitDelta(DeltaRecord delta, Callback<Epoch> callback) {
  wire::Message message;
  wire::DeltaRecord& record = *message.mutable_log()->mutable_proposal()->mutable_delta();
  record.set_epoch(delta.epoch.value);
  record.set_version(delta.version.value);
  record.set_coordinator(delta.coordinator);
  record.set_payload(std::move(delta.payload));
  leader_caller_.Call(
      std::move(message), CallKind::kIdempotentWrite,
      DecodeReply(std::move(callback),
                  [epoch = delta.epoch](const wire::LogMessage&) { return epoch; }));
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

void LogClient::CallLeader(wire::Message request, Callback<wire::Message> callback) {
  const bool changes_nodes =
      request.cluster().membership().admin_request().action() != wire::AdminRequest::LIST;
  leader_caller_.Call(std::move(request),
                      changes_nodes ? CallKind::kIdempotentWrite : CallKind::kRepeatable,
                      std::move(callback));
}

void LogClient::Read(const ReadRequest& request, Callback<ReadResult> callback) {
  const NodeId replica = selector_.ChooseReplica(request.prefer_leader, request.rotates_followers);
  open_reads_[++last_read_id_] = {replica, replica == leader_caller_.leader(),
                                  rpc_.runtime().GetTime(), request.known_payload,
                                  std::move(callback)};
  rpc_.Call({replica, ServiceKind::kLog}, EncodeReadRequest(request), read_timeout_,
            lifetime_.Guard(std::bind_front(&LogClient::CompleteRead, this, last_read_id_)));
}

// A leader that has been replaced is probably dead.
void LogClient::ExpireReadsAtFormerLeader() {
  for (auto next = open_reads_.begin(); next != open_reads_.end();) {
    const auto& [read_id, read] = *next++;
    if (!read.is_at_leader || leader_caller_.leader().value_or(read.replica) == read.replica)
      continue;
    CompleteRead(read_id, Error{wire::TIMEOUT,
                                fmt::format("node {} no longer leads the log", read.replica)});
  }
}

void LogClient::CompleteRead(uint64_t read_id, Result<wire::Message> reply) {
  const auto entry = open_reads_.extract(read_id);
  if (!entry) return;
  const OpenRead& read = entry.mapped();
  const NodeId replica = read.replica;
  const Callback<ReadResult>& callback = read.callback;
  if (reply) {
    if (reply->ByteSizeLong() >= kMinLargeReplyBytes) {
      read_timeout_ = std::clamp(4 * (rpc_.runtime().GetTime() - read.start_time), read_timeout_,
                                 kMaxReadTimeout);
    }
    wire::LogReadReply& read_reply = *reply->mutable_log()->mutable_read_reply();
    read_timeout_ = std::max(kMinReadTimeout, read_timeout_ * 3 / 4);
    leader_caller_.HandleHint(replica, read_reply.hint());
    selector_.RecordOutcome(replica,
                            read_reply.is_current() ? ReadOutcome::kCurrent : ReadOutcome::kStale);
    if (read_reply.is_current() || !read_reply.updates().empty() || !read_reply.deltas().empty()) {
      return callback(DecodeReadReply(read_reply, read.known_payload.get()));
    }
    // An empty result would tell the caller that it has everything.
    return callback(
        Error{wire::UNAVAILABLE,
              fmt::format("the log on node {} has no leader or is behind it", replica)});
  }
  Error error = reply.error();
  if (error.code == wire::HISTORY_TRUNCATED) return callback(error);
  leader_caller_.QueryMembers();  // The replica may have been removed.
  const bool is_timeout = error.code == wire::TIMEOUT;
  selector_.RecordOutcome(replica, is_timeout ? ReadOutcome::kTimeout : ReadOutcome::kStale);
  if (is_timeout) {
    read_timeout_ = std::min(kMaxReadTimeout, read_timeout_ * 2);
    error.code = wire::UNAVAILABLE;
  }
  rpc_.runtime().Schedule(is_timeout ? kProbeRoundTrip : kReadRetryDelay,
                          lifetime_.Guard([callback, error] { callback(error); }));
}

}  // namespace spantree
