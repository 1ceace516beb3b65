#include "raft/progress.h"

#include <algorithm>

namespace spantree {

void Progress::RecordRequest(const InflightRequest& request) {
  inflight.push_back(request);
  inflight_bytes += request.byte_count;
  next_index = request.last_index + 1;
}

void Progress::Rewind(LogIndex index, uint64_t last_sequence) {
  next_index = std::max(index, received_index + 1);
  rewind_sequence = last_sequence;
  while (!inflight.empty() && inflight.back().last_index > received_index) {
    inflight_bytes -= inflight.back().byte_count;
    inflight.pop_back();
  }
}

void Progress::RecordResponse(const wire::AppendResponse& response) {
  silent_ticks = 0;
  is_storage_degraded = response.is_storage_degraded();
  is_storage_stalled = response.is_storage_stalled();
  is_stopping = response.is_stopping();
  acknowledged_sequence = std::max(acknowledged_sequence, response.sequence());
  confirmation_round = std::max(confirmation_round, response.confirmation_round());
  received_index = std::max(received_index, response.received_index());
  match_index = std::max(match_index, response.durable_index());
  next_index = std::max(next_index, received_index + 1);
  while (!inflight.empty() && inflight.front().last_index <= match_index) {
    inflight_bytes -= inflight.front().byte_count;
    inflight.pop_front();
  }
}

const Progress::InflightRequest* Progress::FindLostRequest() const {
  const auto request =
      std::ranges::upper_bound(inflight, received_index, {}, &InflightRequest::last_index);
  const bool is_lost = request != inflight.end() && request->sequence < acknowledged_sequence;
  return is_lost ? &*request : nullptr;
}

}  // namespace spantree
