#include "log/write_throttle.h"

#include "log/bulk_admission.h"

namespace spantree {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// A bulk request has about 1 MB, and the slowest connections carry 40 MB/s.
constexpr Duration kCatchUpWriteInterval = std::chrono::milliseconds(30);
constexpr uint64_t kMaxStreamBytesPerPut = 40;  // The encoding has 33 bytes.

}  // namespace

void WriteThrottle::AdmitWrite(SessionId session, size_t payload_bytes, Task sequence_write) {
  if (payload_bytes < exchange_.options().min_proposal_bytes) {
    while (session != SessionId() &&
           std::ranges::count(writes_, session, &DelayedWrite::session) > 0) {
      ReleaseWrite();
    }
    return sequence_write();
  }
  writes_.push_back({session, payload_bytes, std::move(sequence_write)});
  byte_count_ += payload_bytes;
  // The members would evict the chunks of a longer queue.
  while (byte_count_ > exchange_.options().GetMaxStreamBytes()) ReleaseWrite();
  if (!is_polling_) PollCongestion();
}

bool WriteThrottle::IsCongested() {
  const TimePoint now = runtime_.GetTime();
  if (now < release_time_ + kCatchUpWriteInterval && subscribers_.IsAnyBehind(now)) return true;
  return exchange_.HasSubscriberBacklog() || IsSubscriberLeavingRun() ||
         std::ranges::any_of(raft_.GetMembers().voters(), [this](NodeId node) {
           return raft_.IsKeepingUp(node) && raft_.IsWindowFull(node) && !monitor_.IsFailed(node);
         });
}

// A subscriber's gateway acknowledges chunks even while its reader is busy.
bool WriteThrottle::IsSubscriberLeavingRun() {
  const LogHeader last = GetLastLogHeader(raft_.log());
  // The members can still refer to this many puts.
  const uint64_t max_unread_count = exchange_.options().GetMaxStreamBytes() / kMaxStreamBytesPerPut;
  if (!EndsInBulkRun(raft_.log(), last) || last.version.value < max_unread_count) return false;
  return std::ranges::any_of(
      subscribers_.ListSubscribersBefore(last.version.value - max_unread_count, runtime_.GetTime()),
      [this](NodeId node) { return !monitor_.IsFailed(node); });
}

void WriteThrottle::ReleaseWrite() {
  const DelayedWrite write = std::move(writes_.front());
  writes_.pop_front();
  byte_count_ -= write.payload_bytes;
  release_time_ = runtime_.GetTime();
  write.sequence_write();
}

// A write counts toward the congestion only after the replica's next flush.
void WriteThrottle::PollCongestion() {
  is_polling_ = !writes_.empty();
  if (!is_polling_) return;
  const bool is_congested = IsCongested();
  if (!is_congested) ReleaseWrite();
  runtime_.Schedule(is_congested ? kPollInterval : Duration(0),
                    lifetime_.Guard([this] { PollCongestion(); }));
}

}  // namespace spantree
