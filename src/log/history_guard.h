// Keeps one boot of a log member and its node's Witness consistent: it reports commits, detects a
// log of another history, and decides whether a recovery election may proceed. Single-threaded.
#pragma once

#include "log/recovery_authority.h"
#include "log/witness.h"
#include "raft/raft.h"

namespace spantree {

enum class LogValidity : uint8_t {
  kValid,
  kMustRejoin,  // The files are valid, but the member's role and votes are not.
  kDiverged,    // Entries that may be committed belong to a history that the node has left.
};

// Returns the last index that `log` itself shows to be committed. A delta proves the commit of its
// updates even if it is uncommitted itself. That includes every acknowledged write, whose other
// evidence a crash can lose. The claim of an unbound delta (log/log_header.h) can be false, and
// then yields to any position of a later term (ContainsPosition).
LogIndex FindProvenCommitIndex(const RaftLog& log);
// Throws IoError if `placement`, the last map in a log, is of another cluster.
void CheckLogCluster(const wire::Placement& placement, uint64_t cluster_id);

class HistoryGuard {
 public:
  HistoryGuard(const Runtime& runtime, Witness& witness, RecoveryAuthority& authority)
      : runtime_(runtime), witness_(witness), authority_(authority) {}

  // Call it before each input to `raft`, and before any use of a new commit. `placement` is the
  // log's own. Discards the uncommitted entries that the Witness contradicts. Throws IoError for
  // the log of another cluster.
  LogValidity CheckLog(Raft& raft, const wire::Placement& placement);
  // False if the evidence of the node shows that the member must rejoin despite `token`.
  bool PermitsResumption(const ResumeToken& token) const;
  // As in RaftConfig.
  bool PermitsRecovery(const RaftLog& log, const RecoverySummary& summary, Term term);
  void CompleteTimeline(const RaftLog& log, wire::Timeline& timeline) const;
  // Returns what the election waits for and the remedy. Empty if that is unknown.
  std::string DescribeWait(const Raft& raft) const;

 private:
  std::optional<std::string> FindNewerMembers(const wire::LogMembers& members) const;

  const Runtime& runtime_;
  Witness& witness_;
  RecoveryAuthority& authority_;
  uint64_t reset_count_ = witness_.reset_count();
  std::optional<std::string> obstacle_;  // Of the last PermitsRecovery.
  bool has_had_leader_ = false;
  std::optional<uint64_t> first_release_recovery_count_;  // Of the log at its start.
};

}  // namespace spantree
