// Raft assumes that two logs with an entry of the same term and index are equal up to it. Logs that
// an earlier release wrote can violate that: release 0.1.0 reused terms after a forced recovery,
// and a segment without an origin may be another member's.
//
// So a rejoining member with such a log compares it with each peer's before it accepts that peer's
// Raft messages. Either of two differing logs can hold acknowledged writes, so the operator
// chooses. tests/model/mixed_logs.pml is the model. Single-threaded.
#pragma once

#include <map>
#include <span>

#include "io/lifetime.h"
#include "io/rpc.h"
#include "raft/raft.h"

namespace spantree {

// A comparison searches backwards for the last common position, with one request per step.
struct LogComparisonStep {
  std::optional<wire::LogSummary> next_request;  // Absent once the comparison has ended.
  bool has_conflict = false;
};

wire::LogSummary MakeComparisonRequest(const RaftLog& log);
wire::LogSummary MakeComparisonReply(const RaftLog& log, LogIndex proven_commit_index,
                                     const wire::LogSummary& request);
LogComparisonStep EvaluateComparisonReply(const RaftLog& log, LogIndex proven_commit_index,
                                          const wire::LogSummary& reply);

class LogComparison {
 public:
  // What this member knows besides its Raft state.
  struct LocalState {
    bool has_records_without_origin = false;  // As in StoredLog.
    std::function<LogIndex()> find_proven_commit_index;
    std::function<wire::History()> get_witnessed_history;
    std::function<std::string(std::span<const NodeId>)> describe_nodes;
  };

  LogComparison(Rpc& rpc, const Raft& raft, LocalState local)
      : rpc_(rpc), raft_(raft), local_(std::move(local)) {}

  // Returns false if Raft must not get `message`. Starts a comparison with each boot of `sender`.
  bool AdmitMessage(NodeId sender, const wire::RaftMessage& message);
  void HandleRequest(const Caller& caller, const wire::LogSummary& request);
  // Names the peers whose logs differ, and the remedy. Empty if there are none.
  std::string GetConflict() const { return raft_.is_rejoining() ? conflict_ : ""; }

 private:
  enum class PeerState : uint8_t { kUnknown, kComparing, kEqual, kDifferent };

  struct Peer {
    uint64_t boot_nonce = 0;
    PeerState state = PeerState::kUnknown;
    Lifetime lifetime;
  };

  void SendRequest(NodeId node, wire::LogSummary request);
  std::vector<NodeId> ListDifferingPeers() const;
  std::string DescribeConflict() const;

  Rpc& rpc_;
  const Raft& raft_;
  const LocalState local_;
  std::map<NodeId, Peer> peers_;
  std::string conflict_;  // As of the last completed comparison.
};

}  // namespace spantree
