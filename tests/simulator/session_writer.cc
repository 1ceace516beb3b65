#include "simulator/session_writer.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr uint64_t kSequenceWindow = 32;

}  // namespace

void SessionWriter::TryWrite(std::vector<Update> updates, BulkRole bulk_role) {
  if (!session_) return CreateSession();
  WriteHistory& history = client_.history();
  if (!IsIdle()) {
    const uint64_t oldest_sequence = history.GetRequest(first_send_times_.begin()->first).sequence;
    if (last_sequence_ + 1 - oldest_sequence >= pipeline_depth_) return;
  }
  const RequestId id =
      history.AddRequest(std::move(updates), session_, ++last_sequence_, bulk_role);
  first_send_times_[id] = cluster_.world().GetTime();
  RetryUntilFinal(id);
}

void SessionWriter::ReplayRequest() {
  if (acknowledged_ids_.empty()) return;
  ++cluster_.counters()["client.replayed_request"];
  SendAttempt(cluster_.random().DrawElement(acknowledged_ids_));
}

void SessionWriter::ReuseSequence(std::vector<Update> updates) {
  if (acknowledged_ids_.empty()) return;
  WriteHistory& history = client_.history();
  const uint64_t sequence =
      history.GetRequest(cluster_.random().DrawElement(acknowledged_ids_)).sequence;
  client_.Write(cluster_.DrawNode(), history.AddRequest(std::move(updates), session_, sequence),
                [sequence](const Result<VersionRange>& response) {
                  SPANTREE_CHECK(!response, "sequence={} was accepted for other updates", sequence);
                });
}

void SessionWriter::CloseSession() {
  if (!session_) return;
  has_sent_close_ = true;
  wire::CatalogRequest request;
  request.set_close_session(session_->value);
  client_.CallCatalog(cluster_.DrawNode(), request);
}

void SessionWriter::CreateSession() {
  if (std::exchange(is_creating_session_, true)) return;
  creation_time_ = last_use_time_ = cluster_.world().GetTime();
  client_.CreateSession(cluster_.DrawNode(), [this](const Result<SessionId>& session) {
    is_creating_session_ = false;
    if (session) session_ = *session;
  });
}

// A retry does not wait for the previous attempt, so attempts of one request can overlap.
void SessionWriter::RetryUntilFinal(RequestId id) {
  if (!first_send_times_.contains(id)) return;
  SendAttempt(id);
  const Duration delay = cluster_.random().DrawBool(0.1)
                             ? cluster_.random().DrawDuration(0ms, 3ms)
                             : cluster_.random().DrawDuration(100ms, 1000ms);
  cluster_.world().Schedule(delay, [this, id] { RetryUntilFinal(id); });
}

void SessionWriter::SendAttempt(RequestId id) {
  client_.Write(cluster_.DrawNode(), id,
                [this, id](const Result<VersionRange>& response) { HandleResponse(id, response); });
}

void SessionWriter::HandleResponse(RequestId id, const Result<VersionRange>& response) {
  const WriteRequest& request = client_.history().GetRequest(id);
  if (request.session != session_) return;
  if (response) {
    const auto entry = first_send_times_.extract(id);
    if (!entry) return;
    last_use_time_ = std::max(last_use_time_, entry.mapped());
    acknowledged_ids_.push_back(id);
    if (acknowledged_ids_.size() > kSequenceWindow) acknowledged_ids_.pop_front();
  } else if (response.error().code == wire::SESSION_EXPIRED) {
    HandleExpiry();
  } else if (response.error().code == wire::SEQUENCE_CONFLICT) {
    SPANTREE_CHECK(request.sequence + kSequenceWindow <= last_sequence_,
                   "sequence={} is refused within the window of last_sequence={}: {}",
                   request.sequence, last_sequence_, response.error().message);
  }
}

void SessionWriter::HandleExpiry() {
  const Duration idle_time = cluster_.world().GetTime() - last_use_time_;
  const LogOptions& options = cluster_.config().options.log;
  const bool can_be_evicted =
      options.max_session_table_bytes < LogOptions().max_session_table_bytes &&
      cluster_.observer().MayBeEvicted(*session_);
  const bool may_be_closed = has_sent_close_ && cluster_.observer().MayBeClosed(*session_);
  SPANTREE_CHECK(may_be_closed || can_be_evicted ||
                     creation_time_ <= client_.last_recovery_time() ||
                     idle_time * kMaxClockRate >= options.session_timeout,
                 "session={} expired after idle_time_us={}", *session_, idle_time.count());
  session_.reset();
  has_sent_close_ = false;
  last_sequence_ = 0;
  first_send_times_.clear();
  acknowledged_ids_.clear();
}

}  // namespace spantree::sim
