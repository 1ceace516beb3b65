#include "log/peer_transport.h"

#include "graph/check.h"

namespace spantree {
namespace {

// Above the usual size of a request, so that most are not copied again.
constexpr size_t kMaxUnfragmentedBytes = 3 << 19;
constexpr size_t kFragmentBytes = 1 << 19;

}  // namespace

wire::RaftMessage MakeHeartbeat(Term term, bool needs_response) {
  wire::RaftMessage message;
  message.set_term(term);
  message.mutable_append_request()->set_needs_response(needs_response);
  return message;
}

void PeerTransport::Send(NodeId destination, wire::RaftMessage message) {
  const Address address{destination, ServiceKind::kLog};
  if (message.has_append_request()) {
    distributor_.ReplacePayloads(destination, *message.mutable_append_request());
  }
  if (message.ByteSizeLong() <= kMaxUnfragmentedBytes) {
    wire::Message envelope;
    // An exit notice has term 0, and does not go to the leader.
    if (message.has_append_response() && message.term() != 0) {
      distributor_.subscribers().TakeRenewals(*envelope.mutable_log());
    }
    *envelope.mutable_log()->mutable_raft() = std::move(message);
    runtime_.Send(address, std::move(envelope));
    return;
  }
  if (message.append_request().has_snapshot()) RepeatSnapshotRequest(destination, message);
  const std::string bytes = message.SerializeAsString();
  for (size_t offset = 0; offset < bytes.size(); offset += kFragmentBytes) {
    wire::Message envelope;
    wire::RaftFragment& fragment = *envelope.mutable_log()->mutable_raft_fragment();
    fragment.set_term(message.term());
    fragment.set_sequence(message.append_request().sequence());
    fragment.set_offset(offset);
    fragment.set_total_bytes(bytes.size());
    fragment.set_content(bytes.substr(offset, kFragmentBytes));
    runtime_.Send(address, std::move(envelope));
  }
}

// The receiver then combines the fragments of all attempts. Raft tolerates duplicates, and the next
// heartbeat carries the current sequence and commit index.
void PeerTransport::RepeatSnapshotRequest(NodeId destination, wire::RaftMessage& message) {
  std::string snapshot = std::move(*message.mutable_append_request()->mutable_snapshot());
  wire::RaftMessage& previous = snapshot_requests_[destination];
  if (previous.term() == message.term() &&
      previous.append_request().previous().index() == message.append_request().previous().index()) {
    message = previous;
  } else {
    previous = message;
  }
  message.mutable_append_request()->set_snapshot(std::move(snapshot));
}

bool PeerTransport::HandleMessage(const Caller& caller, wire::LogMessage& message) {
  const NodeId sender = caller.address.node;
  for (const wire::Subscription& subscription : message.subscriptions()) {
    distributor_.subscribers().RenewSubscription(subscription, runtime_.GetTime());
  }
  if (message.has_raft()) {
    ReceiveMessage(sender, std::move(*message.mutable_raft()));
  } else if (message.has_raft_fragment()) {
    ReceiveFragment(sender, std::move(*message.mutable_raft_fragment()));
  } else {
    if (const Term term = message.chunk().leader_term()) {
      receive_(sender, MakeHeartbeat(term, /*needs_response=*/false));
    }
    return distributor_.exchange().HandleMessage(caller, message);
  }
  return true;
}

void PeerTransport::ReceiveMessage(NodeId sender, wire::RaftMessage message) {
  if (!message.has_append_request()) return receive_(sender, std::move(message));
  const wire::AppendRequest& request = message.append_request();
  wire::RaftMessage heartbeat = MakeHeartbeat(message.term(), request.needs_response());
  heartbeat.mutable_append_request()->set_commit_index(request.commit_index());
  heartbeat.mutable_append_request()->set_confirmation_round(request.confirmation_round());

  const auto deliver = [this, sender](Result<wire::Message> resolved) {
    if (!resolved) return;  // The leader resends it once a later request has overtaken it.
    wire::RaftMessage& body = *resolved->mutable_log()->mutable_raft();
    for (const wire::LogEntry& entry : body.append_request().entries()) {
      if (!entry.has_reference()) continue;
      distributor_.RecordReference(GetEntryBody(entry).hash, entry.reference(),
                                   /*is_proposed=*/false);
    }
    receive_(sender, std::move(body));
  };
  wire::Message envelope;
  *envelope.mutable_log()->mutable_raft() = std::move(message);
  PayloadResolver& resolver = distributor_.exchange().resolver();
  const Address source{sender, ServiceKind::kLog};
  resolver.ResolveMessage(source, std::move(envelope), deliver);
  if (resolver.HoldsMessageOf(source)) receive_(sender, std::move(heartbeat));
}

void PeerTransport::ReceiveFragment(NodeId sender, wire::RaftFragment fragment) {
  const std::pair term_and_sequence(fragment.term(), fragment.sequence());
  // A repeated snapshot keeps its sequence, which may be below that of a later request.
  if (term_and_sequence > term_and_sequence_ ||
      (term_and_sequence < term_and_sequence_ && fragment.offset() == 0)) {
    term_and_sequence_ = term_and_sequence;
    fragments_.clear();
    received_bytes_ = 0;
  }
  if (term_and_sequence == term_and_sequence_ && !fragments_.contains(fragment.offset())) {
    received_bytes_ += fragment.content().size();
    fragments_[fragment.offset()] = std::move(*fragment.mutable_content());
    if (received_bytes_ == fragment.total_bytes()) {
      std::string bytes;
      bytes.reserve(std::exchange(received_bytes_, 0));
      for (const auto& [offset, content] : std::exchange(fragments_, {})) bytes += content;
      wire::RaftMessage message;
      SPANTREE_CHECK(message.ParseFromString(bytes), "byte_count={}", bytes.size());
      return ReceiveMessage(sender, std::move(message));
    }
  }
  receive_(sender, MakeHeartbeat(fragment.term(), /*needs_response=*/true));
}

}  // namespace spantree
