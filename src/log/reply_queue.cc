#include "log/reply_queue.h"

#include "log/messages.h"
#include "log/read_server.h"
#include "log/version_gap.h"
#include "rpc/timeouts.h"

namespace spantree {
namespace {

constexpr size_t kMaxPendingReplies = 131'072;
constexpr size_t kMaxPendingReadBytes = 64 << 20;

wire::Message MakeWriteReply(VersionRange versions) {
  wire::Message message;
  wire::ProposalReply& reply = *message.mutable_log()->mutable_proposal_reply();
  reply.set_first_version(versions.first.value);
  reply.set_last_version(versions.last.value);
  return message;
}

// The caller then awaits the acknowledgement by these versions, instead of resending the updates.
wire::Message MakeCommittedWriteRedirect(const wire::LeaderHint& hint, VersionRange versions,
                                         const LogState& committed) {
  wire::Message message = MakeRedirect(hint, /*is_outcome_unknown=*/true);
  wire::CommittedWrite& write =
      *message.mutable_log()->mutable_redirect()->mutable_committed_write();
  write.set_first_version(versions.first.value);
  write.set_last_version(versions.last.value);
  write.set_forced_recovery_count(committed.forced_recovery_count());
  return message;
}

}  // namespace

bool ReplyQueue::IsFull() const {
  return replies_.size() + unrecorded_replies_.size() + writes_.size() + reads_.size() +
             revealing_replies_.size() + majority_checks_.size() >=
         kMaxPendingReplies;
}

Version ReplyQueue::GetReadIndex(const LogState& committed) const {
  // The epoch of a bulk run that precedes a recovery ends at a lost version.
  const Version gap_end = GetGapEnd(committed.restore().lost_versions());
  return std::max({inherited_version_, GetAcknowledgedVersion(committed), gap_end});
}

void ReplyQueue::ReplyAfterCommit(const Caller& caller, wire::Message reply,
                                  Version revealed_version) {
  replies_.push_back({caller, raft_.log().GetLastIndex(), std::move(reply), revealed_version});
}

void ReplyQueue::ReplyAfterCommitRecord(const Caller& caller, wire::Message reply,
                                        Version revealed_version) {
  unrecorded_replies_.push_back(
      {caller, raft_.log().GetLastIndex(), std::move(reply), revealed_version});
}

bool ReplyQueue::NeedsCommitRecord() const {
  return !unrecorded_replies_.empty() && unrecorded_replies_.front().index <= raft_.commit_index();
}

void ReplyQueue::HandleCommitRecord() {
  for (; NeedsCommitRecord(); unrecorded_replies_.pop_front()) {
    PendingReply& pending = unrecorded_replies_.front();
    ReplyAfterCommit(pending.caller, std::move(pending.reply), pending.revealed_version);
  }
}

void ReplyQueue::AcknowledgeWrite(const Caller& caller, VersionRange versions) {
  const TimePoint now = rpc_.runtime().GetTime();
  const TimePoint deadline = now + Timeouts::kMaxCallTimeout +
                             Timeouts::GetLargeRequestAllowance(versions.last - versions.first + 1);
  // An admitted backlog drains in half of the timeout (log/backlog_limit.h).
  const TimePoint overdue_time = now + options_.call_timeout * 2 / 3;
  writes_.emplace(versions.last, PendingWrite{caller, versions.first, overdue_time, deadline});
}

void ReplyQueue::ConfirmBulkWrite(const Caller& caller, VersionRange versions,
                                  Version revealed_version) {
  ReplyAfterCommitRecord(caller, MakeWriteReply(versions), revealed_version);
}

bool ReplyQueue::ReserveReadBytes(const Caller& caller, size_t byte_count) {
  if (read_bytes_ + byte_count > kMaxPendingReadBytes) {
    rpc_.ReplyWithError(
        caller,
        {wire::OVERLOADED,
         fmt::format("{} bytes of reads await the log leader's confirmation", read_bytes_)});
    return false;
  }
  read_bytes_ += byte_count;
  return true;
}

void ReplyQueue::ReplyAfterConfirmation(const Caller& caller, uint64_t round, size_t request_bytes,
                                        ReplyBuilder build_reply) {
  if (!ReserveReadBytes(caller, request_bytes)) return;
  reads_.push_back({caller, round, request_bytes,
                    rpc_.runtime().GetTime() + Timeouts::kMaxCallTimeout, std::move(build_reply)});
}

void ReplyQueue::ReplyWithBounds(const Caller& caller, uint64_t round) {
  ReplyAfterConfirmation(caller, round, /*request_bytes=*/0, [this](const LogState& committed) {
    wire::Message message;
    wire::LogBounds& bounds = *message.mutable_log()->mutable_bounds() = committed.GetBounds();
    bounds.set_observable_version(GetReadIndex(committed).value);
    bounds.set_placement_revision(committed.placement().revision());
    return ReadReply{std::move(message)};
  });
}

void ReplyQueue::ConfirmMajority(const Caller& caller, uint64_t round) {
  majority_checks_.push_back({.caller = caller,
                              .round = round,
                              .deadline = rpc_.runtime().GetTime() + Timeouts::kMaxCallTimeout});
}

// An acknowledgement promises visibility within 2 s, and one update can make an epoch take longer.
Version ReplyQueue::GetAcknowledgedVersion(const LogState& committed) const {
  const LogHeader& header = committed.last_header();
  return options_.acknowledges_before_epoch ? header.version : header.epoch_version;
}

void ReplyQueue::RemoveFirstRead() {
  read_bytes_ -= reads_.front().request_bytes;
  reads_.pop_front();
}

void ReplyQueue::AwaitEpoch(Version revealed_version, RevealingReply reply) {
  reply.deadline = rpc_.runtime().GetTime() + Timeouts::kMaxCallTimeout;
  revealing_replies_.emplace(revealed_version, std::move(reply));
}

void ReplyQueue::SendReadReply(const Caller& caller, ReadReply reply,
                               Version acknowledged_version) {
  if (reply.revealed_version <= acknowledged_version)
    return rpc_.Reply(caller, std::move(reply.message));
  const size_t byte_count = reply.message.ByteSizeLong();
  if (!ReserveReadBytes(caller, byte_count)) return;
  AwaitEpoch(reply.revealed_version,
             {.caller = caller, .reply = std::move(reply.message), .read_bytes = byte_count});
}

void ReplyQueue::SendFinalReplies(const LogState& committed) {
  const uint64_t round = reads_.empty() && majority_checks_.empty() ? 0 : raft_.GetConfirmedRound();
  for (; !majority_checks_.empty() && majority_checks_.front().round <= round;
       majority_checks_.pop_front()) {
    rpc_.Reply(majority_checks_.front().caller, {});
  }

  const LogHeader& header = committed.last_header();
  if (header.term != raft_.term()) return;
  const Version version = GetAcknowledgedVersion(committed);
  for (; !replies_.empty() && replies_.front().index <= header.index; replies_.pop_front()) {
    auto& [caller, index, reply, revealed_version] = replies_.front();
    if (revealed_version <= version) {
      rpc_.Reply(caller, std::move(reply));
    } else {
      const bool is_refusal = reply.has_error();
      AwaitEpoch(revealed_version, {caller, std::move(reply), /*is_outcome_unknown=*/!is_refusal});
    }
  }

  for (; !writes_.empty() && writes_.begin()->first <= version; writes_.erase(writes_.begin())) {
    const auto& [last_version, write] = *writes_.begin();
    rpc_.Reply(write.caller, MakeWriteReply({write.first_version, last_version}));
  }

  while (!revealing_replies_.empty() && revealing_replies_.begin()->first <= version) {
    auto entry = revealing_replies_.extract(revealing_replies_.begin());
    read_bytes_ -= entry.mapped().read_bytes;
    rpc_.Reply(entry.mapped().caller, std::move(entry.mapped().reply));
  }

  for (; !reads_.empty() && reads_.front().round <= round; RemoveFirstRead()) {
    SendReadReply(reads_.front().caller, reads_.front().build_reply(committed), version);
  }
}

void ReplyQueue::RedirectOverdueWrites(const LogState& committed) {
  const TimePoint now = rpc_.runtime().GetTime();
  std::erase_if(writes_, [&](const auto& entry) {
    const auto& [last_version, write] = entry;
    if (now < write.overdue_time || last_version > committed.last_header().version) return false;
    rpc_.Reply(write.caller,
               MakeCommittedWriteRedirect(MakeLeaderHint(raft_),
                                          {write.first_version, last_version}, committed));
    return true;
  });
}

void ReplyQueue::DropExpiredRequests() {
  const TimePoint now = rpc_.runtime().GetTime();
  std::erase_if(writes_, [&](const auto& write) { return write.second.deadline < now; });
  std::erase_if(revealing_replies_, [&](const auto& entry) {
    const bool is_expired = entry.second.deadline < now;
    if (is_expired) read_bytes_ -= entry.second.read_bytes;
    return is_expired;
  });
  while (!reads_.empty() && reads_.front().deadline < now) RemoveFirstRead();
  std::erase_if(majority_checks_, [&](const PendingRead& check) { return check.deadline < now; });
}

void ReplyQueue::RedirectAll(const wire::LeaderHint& hint, const LogState& committed) {
  for (const auto* queue : {&replies_, &unrecorded_replies_}) {
    for (const PendingReply& pending : *queue) {
      const bool is_refusal = pending.reply.has_error();
      rpc_.Reply(pending.caller, MakeRedirect(hint, /*is_outcome_unknown=*/!is_refusal));
    }
  }
  for (const auto& [revealed_version, pending] : revealing_replies_) {
    rpc_.Reply(pending.caller, MakeRedirect(hint, pending.is_outcome_unknown));
  }
  for (const auto& [last_version, write] : writes_) {
    rpc_.Reply(write.caller, last_version <= committed.last_header().version
                                 ? MakeCommittedWriteRedirect(
                                       hint, {write.first_version, last_version}, committed)
                                 : MakeRedirect(hint, /*is_outcome_unknown=*/true));
  }
  for (const auto* queue : {&reads_, &majority_checks_}) {
    for (const PendingRead& pending : *queue) {
      rpc_.Reply(pending.caller, MakeRedirect(hint, /*is_outcome_unknown=*/false));
    }
  }
}

}  // namespace spantree
