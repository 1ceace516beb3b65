// The resume tokens that other members have deposited with this one before they stopped.
//
// A token that is redeemed twice loses acknowledged entries, and any message can be duplicated. So
// a deposit needs a ticket that is valid once, and a token is granted to one boot of its owner.
#pragma once

#include "raft/resume_token.h"

namespace spantree {

class TokenHolder {
 public:
  // `boot_nonce` keeps the tickets of different boots apart.
  TokenHolder(uint64_t boot_nonce, std::map<NodeId, ResumeToken> deposits)
      : ticket_seed_(boot_nonce), deposits_(std::move(deposits)) {}

  // The tokens that have not been granted. Store them before any output is sent.
  const std::map<NodeId, ResumeToken>& deposits() const { return deposits_; }

  // Returns the same nonzero ticket until it is used, or 0 if no further deposit can be stored.
  uint64_t IssueTicket(NodeId owner);
  // It has no effect unless deposit.ticket() is the unused ticket of `owner`.
  void AcceptDeposit(NodeId owner, const wire::TokenDeposit& deposit);
  // The first boot that asks gets the token, and gets it again if it asks again.
  std::optional<wire::TokenGrant> GrantToken(NodeId owner, uint64_t boot_nonce);
  bool HasGrantedToken(NodeId owner, uint64_t boot_nonce) const;
  void DiscardNonVoters(const wire::LogMembers& members);

 private:
  uint64_t ticket_seed_;
  std::map<NodeId, uint64_t> unused_tickets_;
  std::map<NodeId, ResumeToken> deposits_;
  std::map<NodeId, wire::TokenGrant> grants_;
};

}  // namespace spantree
