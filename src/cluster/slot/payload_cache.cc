#include "cluster/slot/payload_cache.h"

#include "cluster/codec/shared_payloads.h"
#include "cluster/member/metrics.h"
#include "io/checksum.h"

namespace spantree {
namespace {

constexpr Duration kMinPayloadTimeout = std::chrono::milliseconds(150);
constexpr uint64_t kMinBytesPerMicrosecond = 10;

}  // namespace

void PayloadCache::AddPayload(std::string payload) {
  if (payloads_.size() == 2 * kRecentSharedPayloadCount) payloads_.pop_front();
  const uint64_t checksum = ComputeChecksum(payload);
  payloads_.push_back({checksum, std::move(payload)});
  if (pending_) InsertPayloads();
}

void PayloadCache::CompleteWork(wire::WorkReply work, WorkCallback callback) {
  if (work.omitted_payloads().empty()) return callback(&work);
  Duration timeout = kMinPayloadTimeout;
  for (const auto& omitted : work.omitted_payloads()) {
    timeout += Duration(omitted.byte_count() / kMinBytesPerMicrosecond);
  }
  pending_.emplace(std::move(work), std::move(callback), runtime_.GetTime());
  runtime_.Schedule(timeout, pending_->lifetime.Guard([this] { FinishWork(); }));
  InsertPayloads();
}

void PayloadCache::InsertPayloads() {
  auto& omitted_payloads = *pending_->work.mutable_omitted_payloads();
  for (; !omitted_payloads.empty(); omitted_payloads.RemoveLast()) {
    const auto& omitted = *omitted_payloads.rbegin();
    const auto payload = std::ranges::find(payloads_, omitted.checksum(), &Payload::checksum);
    if (payload == payloads_.end()) return;
    *ListSharedPayloads(pending_->work).at(omitted.index()) = payload->bytes;
  }
  FinishWork();
}

void PayloadCache::FinishWork() {
  const wire::WorkReply work = std::move(pending_->work);
  const WorkCallback callback = std::move(pending_->callback);
  wait_duration_ += runtime_.GetTime() - pending_->start_time;
  pending_.reset();
  const bool is_complete = work.omitted_payloads().empty();
  if (!is_complete) ++missed_count_;
  callback(is_complete ? &work : nullptr);
}

void PayloadCache::FillReport(wire::ServiceReport& report) const {
  AddMetric(*report.mutable_metrics(), "missed_broadcasts_total", missed_count_);
  AddMetric(*report.mutable_metrics(), "broadcast_wait_microseconds_total", wait_duration_.count());
}

}  // namespace spantree
