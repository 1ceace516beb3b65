// A client with a session: it pipelines requests, and retries each at random nodes until its
// outcome is final. After an expiry it opens a new session.
#pragma once

#include "simulator/checked_client.h"

namespace spantree::sim {

// The range of clock rates in a simulation is [1 / kMaxClockRate, kMaxClockRate].
inline constexpr double kMaxClockRate = 2;

class SessionWriter {
 public:
  // Up to `pipeline_depth` requests are in flight.
  SessionWriter(CheckedClient& client, size_t pipeline_depth)
      : client_(client), cluster_(client.cluster()), pipeline_depth_(pipeline_depth) {}

  // Does nothing if the pipeline is full or there is no session yet.
  void TryWrite(std::vector<Update> updates, BulkRole bulk_role = BulkRole::kNone);
  // Sends a recent acknowledged request again, which must return its original versions.
  void ReplayRequest();
  // Reuses a recent acknowledged sequence for `updates`, which must be refused.
  void ReuseSequence(std::vector<Update> updates);
  // Makes one attempt, also with requests in flight. Their retries then learn of the end.
  void CloseSession();
  bool IsIdle() const { return first_send_times_.empty(); }

 private:
  void CreateSession();
  void RetryUntilFinal(RequestId id);
  void SendAttempt(RequestId id);
  void HandleResponse(RequestId id, const Result<VersionRange>& response);
  void HandleExpiry();

  CheckedClient& client_;
  SimulatedCluster& cluster_;
  size_t pipeline_depth_;
  bool is_creating_session_ = false;
  std::optional<SessionId> session_;
  bool has_sent_close_ = false;
  uint64_t last_sequence_ = 0;
  Duration last_use_time_{};                        // A lower bound.
  Duration creation_time_{};                        // When the request for the session was sent.
  std::map<RequestId, Duration> first_send_times_;  // Of the requests in flight.
  std::deque<RequestId> acknowledged_ids_;          // The latest of this session.
};

}  // namespace spantree::sim
