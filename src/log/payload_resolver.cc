#include "log/payload_resolver.h"

#include <fmt/format.h>

namespace spantree {
namespace {

constexpr uint64_t kUsualBytesPerMicrosecond = 100;
constexpr size_t kHeldMessageOverheadBytes = 512;

// Calls `visit(range, payload)` for each payload of `message` whose end a reference replaces.
template <class Visitor>
void VisitReferences(wire::Message& message, Visitor visit) {
  const auto visit_record = [&](auto& record, std::string* payload) {
    if (record.has_reference()) visit(record.reference(), *payload);
  };
  wire::LogMessage& body = *message.mutable_log();
  if (body.has_read_reply()) {
    for (wire::UpdateRecord& record : *body.mutable_read_reply()->mutable_updates()) {
      visit_record(record, record.mutable_encoded_updates());
    }
  } else if (body.raft().has_append_request()) {
    for (wire::LogEntry& entry :
         *body.mutable_raft()->mutable_append_request()->mutable_entries()) {
      visit_record(entry, entry.mutable_payload());
    }
  } else if (body.proposal().has_reference()) {
    visit_record(body.proposal(), GetProposedPayload(*body.mutable_proposal()));
  }
}

}  // namespace

std::string* GetProposedPayload(wire::Proposal& proposal) {
  return proposal.has_write() ? proposal.mutable_write()->mutable_encoded_updates()
                              : proposal.mutable_delta()->mutable_payload();
}

void PayloadResolver::AddChunk(Address sender, wire::PayloadChunk chunk) {
  if (HoldsMessageOf(sender)) queues_.at(sender).chunk_time = rpc_.runtime().GetTime();
  cache_.AddChunk(std::move(chunk));
  for (auto next = queues_.begin(); next != queues_.end();) {
    const Address source = next->first;
    DeliverMessages(source);
    next = queues_.upper_bound(source);
  }
}

void PayloadResolver::ResolveMessage(Address source, wire::Message message,
                                     Callback<wire::Message> callback) {
  uint64_t referenced_bytes = 0;
  VisitReferences(message, [&](const wire::StreamRange& range, const std::string&) {
    referenced_bytes += range.byte_count();
  });
  const bool is_first = !HoldsMessageOf(source);
  if (is_first && referenced_bytes == 0) return callback(std::move(message));
  if (held_bytes_ >= kMaxHeldBytes) {
    return callback(Error{wire::OVERLOADED,
                          fmt::format("{} bytes of messages await their payloads", held_bytes_)});
  }
  const size_t byte_count = kHeldMessageOverheadBytes + message.ByteSizeLong();
  held_bytes_ += byte_count;
  queues_[source].messages.push_back(
      {std::move(message), std::move(callback), referenced_bytes, byte_count});
  if (!is_first) return;
  Queue& queue = queues_[source];
  rpc_.runtime().Schedule(timeouts_.GetFetchDelay(),
                          queue.lifetime.Guard([=, this] { CheckProgress(source); }));
  DeliverMessages(source);
}

uint64_t PayloadResolver::FindGaps(HeldMessage& held, wire::ChunkRequest& request) const {
  uint64_t missing_bytes = 0;
  VisitReferences(held.message, [&](const wire::StreamRange& range, const std::string&) {
    missing_bytes += cache_.FindGaps(range, request);
  });
  return missing_bytes;
}

void PayloadResolver::DeliverMessages(Address source) {
  while (HoldsMessageOf(source)) {
    Queue& queue = queues_.at(source);
    wire::ChunkRequest request;
    if (const uint64_t missing_bytes = FindGaps(queue.messages.front(), request)) {
      if (missing_bytes < queue.missing_bytes) queue.progress_time = rpc_.runtime().GetTime();
      queue.missing_bytes = missing_bytes;
      return;
    }
    HeldMessage held = std::move(queue.messages.front());
    queue.messages.pop_front();
    held_bytes_ -= held.byte_count;
    queue.missing_bytes = UINT64_MAX;
    if (queue.fetched_count > 0) --queue.fetched_count;
    if (queue.messages.empty()) queues_.erase(source);
    VisitReferences(held.message, [this](const wire::StreamRange& range, std::string& payload) {
      cache_.AppendRange(range, payload);
    });
    // A reader needs a payload once, while a member retains it for the fetches of others.
    for (const wire::UpdateRecord& record : held.message.log().read_reply().updates()) {
      if (record.has_reference()) cache_.RemoveChunksThrough(record.reference());
    }
    held.callback(std::move(held.message));
  }
}

void PayloadResolver::CheckProgress(Address source) {
  Queue& queue = queues_.at(source);
  // A congested connection pauses for longer, and a fetch would add to the congestion.
  uint64_t referenced_bytes = 0;
  for (const HeldMessage& held : queue.messages) referenced_bytes += held.referenced_bytes;
  const Duration transfer_time(referenced_bytes / kUsualBytesPerMicrosecond);
  const Duration delay = queue.progress_time + timeouts_.GetFetchDelay() +
                         std::min(transfer_time, 4 * timeouts_.GetFetchDelay()) -
                         rpc_.runtime().GetTime();
  // The second check follows the chunks that have arrived while this thread was busy.
  const auto check_again = [=, this, &queue, progress_time = queue.progress_time] {
    if (delay > Duration(0) || queue.progress_time != progress_time) return CheckProgress(source);
    FetchChunks(source);
  };
  rpc_.runtime().Schedule(std::max(delay, Duration(0)), queue.lifetime.Guard(check_again));
}

// A source sends in order. So the chunks after the last one that has arrived may not have left it
// yet, and are not fetched.
void PayloadResolver::FetchChunks(Address source) {
  Queue& queue = queues_.at(source);
  wire::ChunkRequest gaps;
  for (queue.fetched_count = queue.messages.size(); queue.fetched_count > 1;
       --queue.fetched_count) {
    HeldMessage& last = queue.messages[queue.fetched_count - 1];
    if (FindGaps(last, gaps) < last.referenced_bytes) break;
  }
  wire::Message request;
  uint64_t byte_count = 0;
  for (HeldMessage& held : queue.messages | std::views::take(queue.fetched_count)) {
    byte_count += FindGaps(held, *request.mutable_log()->mutable_chunk_request());
  }
  fetched_bytes_ += byte_count;
  rpc_.Call(source, std::move(request), kMaxTransferTimeout,
            queue.fetch_lifetime.emplace().Guard(
                [=, this](const Result<wire::Message>&) { FinishFetch(source); }));
  ScheduleFetchCheck(source);
}

// A fetch continues at any bandwidth, for as long as bytes arrive.
void PayloadResolver::ScheduleFetchCheck(Address source) {
  Queue& queue = queues_.at(source);
  const auto check_fetch = [=, this, &queue, start_time = rpc_.runtime().GetTime()] {
    const bool has_progress =
        std::max(queue.progress_time, queue.chunk_time) > start_time || rpc_.IsTransferring(source);
    has_progress ? ScheduleFetchCheck(source) : FinishFetch(source);
  };
  rpc_.runtime().Schedule(timeouts_.GetResendDelay(), queue.fetch_lifetime->Guard(check_fetch));
}

// The reply to a fetch follows its chunks.
void PayloadResolver::FinishFetch(Address source) {
  queues_.at(source).fetch_lifetime.reset();
  if (queues_.at(source).fetched_count == 0) return CheckProgress(source);
  const std::deque<HeldMessage> messages = std::move(queues_.at(source).messages);
  queues_.erase(source);
  for (const HeldMessage& held : messages) {
    held_bytes_ -= held.byte_count;
    held.callback(Error{wire::UNAVAILABLE,
                        fmt::format("a payload from node {} was lost in transit", source.node)});
  }
}

}  // namespace spantree
