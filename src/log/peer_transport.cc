#include "log/peer_transport.h"

#include "graph/check.h"

namespace spantree {
namespace {

// Above the usual size of a request, so that most are not copied again.
constexpr size_t kMaxUnfragmentedBytes = 3 << 19;
constexpr size_t kFragmentBytes = 1 << 19;

}  // namespace

wire::RaftMessage MakeHeartbeat(uint64_t term) {
  wire::RaftMessage message;
  message.set_term(term);
  message.mutable_append_request()->set_needs_response(true);
  return message;
}

void PeerTransport::Send(NodeId destination, wire::RaftMessage message) {
  const Address address{destination, ServiceKind::kLog};
  if (message.ByteSizeLong() <= kMaxUnfragmentedBytes) {
    wire::Message envelope;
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

wire::RaftMessage PeerTransport::ReceiveFragment(wire::RaftFragment fragment) {
  const std::pair term_and_sequence(fragment.term(), fragment.sequence());
  // A repeated snapshot keeps its sequence, which may be below that of a later request.
  if (term_and_sequence > term_and_sequence_ ||
      (term_and_sequence < term_and_sequence_ && fragment.offset() == 0)) {
    term_and_sequence_ = term_and_sequence;
    fragments_.clear();
    received_bytes_ = 0;
  }
  wire::RaftMessage message;
  if (term_and_sequence == term_and_sequence_ && !fragments_.contains(fragment.offset())) {
    received_bytes_ += fragment.content().size();
    fragments_[fragment.offset()] = std::move(*fragment.mutable_content());
    if (received_bytes_ == fragment.total_bytes()) {
      std::string bytes;
      bytes.reserve(std::exchange(received_bytes_, 0));
      for (const auto& [offset, content] : std::exchange(fragments_, {})) bytes += content;
      SPANTREE_CHECK(message.ParseFromString(bytes), "byte_count={}", bytes.size());
      return message;
    }
  }
  return MakeHeartbeat(fragment.term());
}

}  // namespace spantree
