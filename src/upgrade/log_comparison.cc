#include "upgrade/log_comparison.h"

#include <fmt/format.h>

#include "io/checksum.h"
#include "io/struct_codec.h"
#include "raft/members.h"
#include "rpc/timeouts.h"
#include "upgrade/forced_recovery.h"

namespace spantree {
namespace {

wire::LogSummary SummarizeLog(const RaftLog& log, LogIndex index) {
  wire::LogSummary summary;
  summary.set_first_index(log.GetSnapshotIndex());
  *summary.mutable_position() = EncodePosition(log.GetHeader(index).GetPosition());
  return summary;
}

// A header contains the hash of its payload. Both indexes are inclusive.
uint64_t ComputeHeaderDigest(const RaftLog& log, LogIndex first_index, LogIndex last_index) {
  uint64_t digest = 0;
  for (LogIndex index = first_index; index <= last_index; ++index) {
    digest = ComputeChecksum(GetStructBytes(log.GetHeader(index)), digest);
  }
  return digest;
}

bool HasTimeline(const RaftLog& log) { return log.GetTimeline(log.GetLastIndex()).number() > 0; }

}  // namespace

wire::LogSummary MakeComparisonRequest(const RaftLog& log) {
  return SummarizeLog(log, log.GetLastIndex());
}

wire::LogSummary MakeComparisonReply(const RaftLog& log, LogIndex proven_commit_index,
                                     const wire::LogSummary& request) {
  const LogIndex index = std::max(log.FindLastPossibleMatch(DecodePosition(request.position())),
                                  log.GetSnapshotIndex());
  wire::LogSummary reply = SummarizeLog(log, index);
  reply.set_first_index(std::max(reply.first_index(), request.first_index()));
  reply.set_header_digest(ComputeHeaderDigest(log, reply.first_index(), index));
  reply.set_timeline_id(log.GetTimeline(index).id());
  reply.set_timeline_base_index(log.GetTimeline(index).base_position().index());
  reply.set_commit_index(std::min(proven_commit_index, log.GetLastIndex()));
  reply.set_has_timeline(HasTimeline(log));
  reply.set_first_release_recovery_count(CountFirstReleaseRecoveries(log));
  return reply;
}

LogComparisonStep EvaluateComparisonReply(const RaftLog& log, LogIndex proven_commit_index,
                                          const wire::LogSummary& reply) {
  // A log with a timeline cannot gain a recovery of release 0.1.0. The count outlasts a truncation.
  const uint64_t recovery_count = CountFirstReleaseRecoveries(log);
  if ((HasTimeline(log) && recovery_count < reply.first_release_recovery_count()) ||
      (reply.has_timeline() && reply.first_release_recovery_count() < recovery_count)) {
    return {.has_conflict = true};
  }
  const LogIndex first_index = reply.first_index();
  if (first_index < log.GetSnapshotIndex()) return {MakeComparisonRequest(log)};

  // Raft replaces the entries after the last common position, so both logs must not have committed
  // any of those.
  const LogIndex commit_index =
      std::min({reply.commit_index(), proven_commit_index, log.GetLastIndex()});
  const auto [term, index] = DecodePosition(reply.position());
  if (index < first_index) return {.has_conflict = commit_index >= first_index};
  const bool has_position = log.Contains({term, index});
  if (has_position && log.GetTimeline(index).id() == reply.timeline_id()) {
    return {.has_conflict = commit_index > index ||
                            ComputeHeaderDigest(log, first_index, index) != reply.header_digest()};
  }

  // Two timelines can have different uncommitted entries at one position.
  const LogIndex next_index =
      has_position
          ? std::max(log.GetTimeline(index).base_position().index(), reply.timeline_base_index())
          : log.FindLastPossibleMatch({term, index - 1});
  if (next_index < first_index) return {.has_conflict = commit_index >= first_index};
  return {SummarizeLog(log, next_index)};
}

bool LogComparison::AdmitMessage(NodeId sender, const wire::RaftMessage& message) {
  if (!raft_.is_rejoining() ||
      (!local_.has_records_without_origin &&
       local_.get_witnessed_history().first_release_recovery_count() == 0)) {
    return true;
  }
  Peer& peer = peers_[sender];
  // The heartbeat that stands for a fragment has no boot_nonce.
  if (message.boot_nonce() != 0 && message.boot_nonce() != peer.boot_nonce) {
    peer.boot_nonce = message.boot_nonce();
    peer.state = PeerState::kUnknown;
    peer.lifetime.Renew();
  }
  if (peer.state == PeerState::kUnknown) SendRequest(sender, MakeComparisonRequest(raft_.log()));
  // A third member that has truncated the differing entries agrees with both logs.
  return peer.state == PeerState::kEqual &&
         std::ranges::none_of(ListDifferingPeers(),
                              [this](NodeId node) { return IsVoter(raft_.GetMembers(), node); });
}

void LogComparison::SendRequest(NodeId node, wire::LogSummary request) {
  Peer& peer = peers_.at(node);
  peer.state = PeerState::kComparing;
  wire::Message message;
  *message.mutable_log()->mutable_comparison_request() = std::move(request);
  const auto handle_reply = [this, node, &peer](const Result<wire::Message>& reply) {
    peer.state = PeerState::kUnknown;
    if (!reply || !reply->log().has_comparison_reply()) return;
    LogComparisonStep step = EvaluateComparisonReply(raft_.log(), local_.find_proven_commit_index(),
                                                     reply->log().comparison_reply());
    if (step.next_request) return SendRequest(node, std::move(*step.next_request));
    peer.state = step.has_conflict ? PeerState::kDifferent : PeerState::kEqual;
    conflict_ = DescribeConflict();
  };
  rpc_.Call({node, ServiceKind::kLog}, std::move(message), Timeouts::kMaxCallTimeout,
            peer.lifetime.Guard(handle_reply));
}

void LogComparison::HandleRequest(const Caller& caller, const wire::LogSummary& request) {
  wire::Message reply;
  *reply.mutable_log()->mutable_comparison_reply() =
      MakeComparisonReply(raft_.log(), local_.find_proven_commit_index(), request);
  rpc_.Reply(caller, std::move(reply));
}

std::vector<NodeId> LogComparison::ListDifferingPeers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.state == PeerState::kDifferent) nodes.push_back(node);
  }
  return nodes;
}

std::string LogComparison::DescribeConflict() const {
  const std::vector<NodeId> nodes = ListDifferingPeers();
  if (nodes.empty()) return "";
  const uint64_t recovery_count = local_.get_witnessed_history().first_release_recovery_count();
  const std::string own_name = local_.describe_nodes(std::array{rpc_.runtime().GetAddress().node});
  const std::string evidence =
      recovery_count == 0
          ? ""
          : fmt::format(" The log of {} has {} of the {} forced recoveries of release 0.1.0.",
                        own_name, CountFirstReleaseRecoveries(raft_.log()), recovery_count);
  return fmt::format(
      "logs of an earlier release differ: {} has other entries than {}.{} Choose the log to keep. "
      "Stop each member that has another, rename its data directory, and start it with an empty "
      "one; see docs/upgrading.md",
      own_name, local_.describe_nodes(nodes), evidence);
}

}  // namespace spantree
