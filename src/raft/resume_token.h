// The proof that the disk of an active member is current. It is kept outside that disk, and is
// updated after each sync, before any vote or acknowledgement that depends on the sync. A process
// that starts with a disk which covers the token has forgotten nothing, so it stays active.
#pragma once

#include "raft/entry.h"

namespace spantree {

// It needs no vote: a restarted member never votes in a term that it has seen.
struct ResumeToken {
  LogPosition incarnation;
  Term term = 0;             // Durable.
  LogPosition position;      // Of the last durable entry.
  uint64_t timeline_id = 0;  // Of that entry.

  friend bool operator==(const ResumeToken&, const ResumeToken&) = default;
};

// Holds at most one token of one node. Its content must never return to an earlier value, and must
// not outlive the operating system's boot unless it is durable. Used on the log's thread.
class ResumeTokenStore {
 public:
  virtual ~ResumeTokenStore() = default;

  virtual std::optional<ResumeToken> LoadToken() = 0;
  // Nullopt removes the token. Throws IoError.
  virtual void StoreToken(const std::optional<ResumeToken>& token) = 0;
};

}  // namespace spantree
