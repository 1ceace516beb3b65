// The proof that the disk of an active member is current. It is kept outside that disk, and is
// updated after each sync, before any vote or acknowledgement that depends on the sync. A process
// that starts with a disk which covers the token has forgotten nothing, so it stays active.
#pragma once

#include <map>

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

// The tokens that are on one host. No token is in two places at a time.
struct HostTokens {
  static constexpr size_t kMaxDepositCount = 8;

  std::optional<ResumeToken> own_token;
  std::map<NodeId, ResumeToken> deposits;  // By owner; see raft/token_holder.h.

  friend bool operator==(const HostTokens&, const HostTokens&) = default;
};

// Its content must never return to an earlier value, and must not outlive the operating system's
// boot. Used on the log's thread.
class ResumeTokenStore {
 public:
  virtual ~ResumeTokenStore() = default;

  virtual HostTokens LoadTokens() = 0;
  // Replaces all tokens atomically. Throws IoError.
  virtual void StoreTokens(const HostTokens& tokens) = 0;
};

inline wire::EncodedResumeToken EncodeResumeToken(const ResumeToken& token) {
  wire::EncodedResumeToken encoded;
  *encoded.mutable_incarnation() = EncodePosition(token.incarnation);
  encoded.set_term(token.term);
  *encoded.mutable_position() = EncodePosition(token.position);
  encoded.set_timeline_id(token.timeline_id);
  return encoded;
}

inline ResumeToken DecodeResumeToken(const wire::EncodedResumeToken& encoded) {
  return {DecodePosition(encoded.incarnation()), encoded.term(), DecodePosition(encoded.position()),
          encoded.timeline_id()};
}

}  // namespace spantree
