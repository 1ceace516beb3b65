#include "bench/writer.h"

#include <iostream>

namespace spantree::bench {
namespace {

// A request is pending for one to two epochs. If requests are apart by the age of the oldest one
// divided by this, then about 1.4 times as many are pending, which is within kMaxPipelinedWrites.
constexpr int kRequestsPerLatency = 20;

}  // namespace

Writer::Writer(RunState& state, ClientOptions client_options, BatchOptions batch_options,
               std::unique_ptr<workload::UpdateStream> stream, WriterLog& log)
    : Worker(state, std::move(client_options), log.error_counts),
      batch_options_(batch_options),
      stream_(std::move(stream)),
      log_(log) {
  ++state.active_writer_count;
  if (log.is_repricing) state.unacknowledged_repricing_count += log.schedule.group_size;
}

Duration Writer::SendDueOperations(Duration now) {
  const Duration end_time = state().end_time;
  const uint64_t due_count =
      state().has_timed_out ? 0 : log_.schedule.CountDueBefore(std::min(now, end_time));
  const uint64_t backlog_count = std::max(due_count, sent_count_) - sent_count_;
  if (backlog_count > 0 && CanSendRequest(backlog_count, now)) {
    SendRequest(std::min<uint64_t>(backlog_count, batch_options_.max_update_count), now);
    // Returning to the event loop lets this request leave before the next is drawn.
    if (sent_count_ < due_count) return now;
  }
  if (now >= end_time && backlog_count == 0 && pending_send_times_.empty()) {
    --state().active_writer_count;
    Stop();
  }
  const Duration next_time = now + std::chrono::milliseconds(batch_options_.interval_ms);
  // An idle session sends an update as soon as it is due.
  const Duration due_time = log_.schedule.GetDueTime(sent_count_) + Duration(1);
  return backlog_count == 0 && due_time > now ? std::min(next_time, due_time) : next_time;
}

// Updates that wait for an acknowledgement miss the epoch that starts with it, so small requests
// must not fill the session's window.
bool Writer::CanSendRequest(uint64_t backlog_count, Duration now) const {
  if (pending_send_times_.size() >= kMaxPipelinedWrites) return false;
  const bool is_draining =
      std::max<uint64_t>(backlog_count, updates_.size()) >= batch_options_.max_update_count;
  return is_draining || pending_send_times_.empty() ||
         now - pending_send_times_.back() >=
             (now - pending_send_times_.front()) / kRequestsPerLatency;
}

void Writer::SendRequest(uint32_t update_count, Duration now) {
  updates_.resize(update_count);
  for (Update& update : updates_) update = stream_->DrawUpdate();
  sent_count_ += update_count;
  pending_send_times_.push_back(now);
  const size_t request_index = log_.requests.size();
  log_.requests.push_back({.update_count = update_count});

  client().Write(updates_, [this, request_index](Result<VersionRange> versions) {
    pending_send_times_.pop_front();
    RequestRecord& request = log_.requests[request_index];
    if (versions && versions->last - versions->first + 1 != request.update_count) {
      versions =
          Error{wire::INTERNAL, fmt::format("{} updates got versions {} to {}",
                                            request.update_count, versions->first, versions->last)};
    }
    if (!versions) {
      // The run has failed, and its records can no longer be verified.
      state().EndSchedule();
      std::cerr << fmt::format("a write failed: {}\n", versions.error().message);
      return;
    }
    request.first_version = versions->first;
    request.acknowledgement_time = state().GetElapsedTime();
    state().acknowledged_count += request.update_count;
    RaiseVersion(state().acknowledged_version, versions->last);
    if (!log_.is_repricing) return;
    RaiseVersion(state().repricing_version, versions->last);
    state().unacknowledged_repricing_count -= request.update_count;
  });
}

}  // namespace spantree::bench
