#include "raft/token_holder.h"

#include "graph/ids.h"
#include "raft/members.h"

namespace spantree {

uint64_t TokenHolder::IssueTicket(NodeId owner) {
  if (unused_tickets_.contains(owner)) return unused_tickets_.at(owner);
  if (unused_tickets_.size() + deposits_.size() >= HostTokens::kMaxDepositCount) return 0;
  return unused_tickets_[owner] = MixBits(++ticket_seed_) | 1;
}

void TokenHolder::AcceptDeposit(NodeId owner, const wire::TokenDeposit& deposit) {
  const auto ticket = unused_tickets_.find(owner);
  if (ticket == unused_tickets_.end() || ticket->second != deposit.ticket()) return;
  unused_tickets_.erase(ticket);
  deposits_[owner] = DecodeResumeToken(deposit.token());
}

std::optional<wire::TokenGrant> TokenHolder::GrantToken(NodeId owner, uint64_t boot_nonce) {
  if (const auto deposit = deposits_.extract(owner)) {
    grants_[owner].set_owner_nonce(boot_nonce);
    *grants_[owner].mutable_token() = EncodeResumeToken(deposit.mapped());
  }
  return HasGrantedToken(owner, boot_nonce) ? std::optional(grants_.at(owner)) : std::nullopt;
}

bool TokenHolder::HasGrantedToken(NodeId owner, uint64_t boot_nonce) const {
  const auto grant = grants_.find(owner);
  return grant != grants_.end() && grant->second.owner_nonce() == boot_nonce;
}

void TokenHolder::DiscardNonVoters(const wire::LogMembers& members) {
  const auto is_non_voter = [&](const auto& item) { return !IsVoter(members, item.first); };
  std::erase_if(unused_tickets_, is_non_voter);
  std::erase_if(deposits_, is_non_voter);
  std::erase_if(grants_, is_non_voter);
}

}  // namespace spantree
