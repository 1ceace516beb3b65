#include "log/read_server.h"

#include "log/bulk_admission.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

constexpr size_t kMaxReplyBytes = 2 << 20;            // Before filtering; one record may exceed it.
constexpr size_t kMaxSubscribedReplyBytes = 8 << 20;  // Most of them are referenced.
constexpr uint64_t kMaxAwaitedReaderLag = 30'000'000;  // In updates.
constexpr size_t kMaxWaitingReads = 16'384;
constexpr size_t kMaxConcurrentLoads = 32;

void AddDelta(const Entry& entry, const wire::LogReadRequest& request, wire::LogReadReply& reply) {
  const LogHeader header = ToLogHeader(entry.header);
  wire::DeltaRecord& delta = *reply.add_deltas();
  delta.set_epoch(header.epoch.value);
  delta.set_version(header.epoch_version.value);
  delta.set_coordinator(header.coordinator);
  delta.set_omits_payload(request.has_known_delta_checksum() &&
                          request.known_delta_checksum() == header.payload_hash);
  if (!delta.omits_payload()) delta.set_payload(*entry.payload);
}

void AddUpdates(const Entry& entry, const wire::LogReadRequest& request,
                PayloadDistributor& distributor, wire::LogReadReply& reply) {
  const LogHeader header = ToLogHeader(entry.header);
  wire::UpdateRecord& record = *reply.add_updates();
  record.set_from_version(GetPreviousVersion(header).value);
  record.set_version(header.version.value);
  record.set_bulk_role(static_cast<uint32_t>(header.bulk_role));
  if (header.kind != kUpdatesEntry) return;
  const wire::StreamRange* reference =
      request.has_subscription()
          ? distributor.FindReference(GetEntryBody(entry.header, *entry.payload))
          : nullptr;
  if (reference) {
    *record.mutable_reference() = *reference;
  } else {
    *record.mutable_encoded_updates() = entry.GetBody();
  }
}

// A filtered reply has one record.
void AddSlotUpdates(const Entry& entry, const wire::LogReadRequest& request,
                    SlotPartitionCache& partitions, wire::LogReadReply& reply) {
  const LogHeader header = ToLogHeader(entry.header);
  if (reply.updates().empty()) {
    reply.add_updates()->set_from_version(GetPreviousVersion(header).value);
  }
  wire::UpdateRecord& record = *reply.mutable_updates(0);
  record.set_version(header.version.value);
  if (header.kind != kUpdatesEntry) return;
  partitions.AppendUpdates(entry, request.slot(), request.slot_count(),
                           *record.mutable_encoded_updates());
}

}  // namespace

wire::LeaderHint MakeLeaderHint(const Raft& raft) {
  wire::LeaderHint hint;
  *hint.mutable_members() = raft.GetCommittedMembers();
  if (raft.leader()) {
    hint.set_term(raft.term());
    hint.set_leader(*raft.leader());
  }
  return hint;
}

void ReadServer::HandleRead(const Caller& caller, const wire::LogReadRequest& request) {
  if (request.has_subscription()) {
    distributor_.subscribers().RenewSubscription(request.subscription(), rpc_.runtime().GetTime());
  }
  const Read read{caller, request};
  if (TryAnswer(read)) return;
  if (waiting_reads_.size() >= kMaxWaitingReads) {
    return rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, fmt::format("{} reads are waiting", waiting_reads_.size())});
  }
  waiting_reads_.emplace(++last_read_id_, Read{caller, request, /*has_waited=*/true});
  rpc_.runtime().Schedule(kReadPollTimeout, lifetime_.Guard([this, id = last_read_id_] {
    if (const auto waiting = waiting_reads_.extract(id)) SendEntries(waiting.mapped(), {});
  }));
}

void ReadServer::ResumeReads() {
  std::erase_if(waiting_reads_, [this](const auto& waiting) { return TryAnswer(waiting.second); });
}

bool ReadServer::TryAnswer(const Read& read) {
  if (const std::optional<Error> error = CheckRange(read.request)) {
    rpc_.ReplyWithError(read.caller, *error);
    return true;
  }
  std::vector<Entry> entries = SelectEntries(read.request);
  if (entries.empty()) return false;
  entries.erase(std::ranges::find_if(
                    entries, [&](const Entry& entry) { return MayKnowPayloadByNow(read, entry); }),
                entries.end());
  const auto is_in_memory = [&](const Entry& entry) {
    return entry.payload || partitions_.ContainsEntry(entry, read.request.slot_count());
  };
  if (std::ranges::all_of(entries, is_in_memory)) {
    SendEntries(read, entries);
  } else {
    LoadAndSendEntries(read, std::move(entries));
  }
  return true;
}

// A forest replica usually gets a delta from its coordinator while its read waits here. Its next
// read says so, in less time than a large payload takes.
bool ReadServer::MayKnowPayloadByNow(const Read& read, const Entry& entry) const {
  return read.has_waited && entry.header.kind == kDeltaEntry &&
         entry.header.payload_bytes >= distributor_.exchange().options().min_proposal_bytes &&
         read.request.has_known_delta_checksum() &&
         read.request.known_delta_checksum() != entry.header.payload_hash;
}

std::optional<Error> ReadServer::CheckRange(const wire::LogReadRequest& request) const {
  const Version version(request.after_version());
  const bool reads_updates =
      !request.has_through_version() || request.through_version() > version.value;
  if (reads_updates && version < committed_.truncated_version()) {
    return Error{wire::HISTORY_TRUNCATED,
                 fmt::format("after_version={} is below truncated_version={}", version,
                             committed_.truncated_version())};
  }
  if (request.has_after_epoch() && Epoch(request.after_epoch()) < committed_.truncated_epoch()) {
    return Error{wire::HISTORY_TRUNCATED,
                 fmt::format("after_epoch={} is below truncated_epoch={}", request.after_epoch(),
                             committed_.truncated_epoch())};
  }
  if (reads_updates && version < committed_.last_header().version) {
    const RaftLog& log = raft_.log();
    if (GetPreviousVersion(GetLogHeader(log, FindFirstIndexAfter(log, version))) != version) {
      return Error{wire::INVALID_ARGUMENT,
                   fmt::format("after_version={} is inside a request", version)};
    }
  }
  return std::nullopt;
}

// Merges the requested updates and deltas in log order.
std::vector<Entry> ReadServer::SelectEntries(const wire::LogReadRequest& request) const {
  const RaftLog& log = raft_.log();
  const LogIndex end_index = committed_.last_header().index + 1;
  const auto find_updates = [&](Version version) {
    const bool is_complete =
        request.has_through_version() && version.value >= request.through_version();
    return is_complete ? end_index : FindFirstIndexAfter(log, version);
  };
  LogIndex update_index = find_updates(Version(request.after_version()));
  LogIndex delta_index = request.has_after_epoch()
                             ? FindFirstIndexAfter(log, Epoch(request.after_epoch()))
                             : end_index;

  const size_t max_bytes = request.has_subscription() ? kMaxSubscribedReplyBytes : kMaxReplyBytes;
  std::vector<Entry> entries;
  size_t byte_count = 0;
  while (std::min(update_index, delta_index) < end_index && byte_count < max_bytes) {
    const Entry& entry = entries.emplace_back(log.GetEntry(std::min(update_index, delta_index)));
    const LogHeader header = ToLogHeader(entry.header);
    // A packed entry grows at the reader.
    byte_count += std::max(entry.GetByteCount(), header.update_count * sizeof(Link));
    if (header.kind == kDeltaEntry) {
      delta_index = FindFirstIndexAfter(log, header.epoch);
    } else {
      update_index = find_updates(header.version);
    }
  }
  return entries;
}

void ReadServer::LoadAndSendEntries(const Read& read, std::vector<Entry> entries) {
  if (load_count_ >= kMaxConcurrentLoads) {
    return rpc_.ReplyWithError(
        read.caller, {wire::OVERLOADED, fmt::format("{} reads await the disk", load_count_)});
  }
  ++load_count_;
  load_payloads_(std::move(entries), [this, read](const Result<std::vector<Entry>>& loaded) {
    --load_count_;
    if (!loaded) return rpc_.ReplyWithError(read.caller, loaded.error());
    if (loaded->empty()) return HandleRead(read.caller, read.request);
    SendEntries(read, *loaded);
  });
}

// A reader on this node is as fast as the streams. Only a forest replica reads deltas; a slot that
// has left its forest's feed is recorded under this node's id, which no subscriber has.
void ReadServer::RecordLaggingReader(const Read& read, Version version) {
  const LogHeader& last = committed_.last_header();
  const NodeId own_node = rpc_.runtime().GetAddress().node;
  if (!EndsInBulkRun(raft_.log(), last) || last.version - version > kMaxAwaitedReaderLag ||
      read.caller.address.node == own_node) {
    return;
  }
  wire::Subscription subscription;
  subscription.set_node(read.request.has_after_epoch() ? read.caller.address.node : own_node);
  subscription.set_is_behind(true);
  distributor_.subscribers().RenewSubscription(subscription, rpc_.runtime().GetTime());
}

void ReadServer::SendEntries(const Read& read, const std::vector<Entry>& entries) {
  wire::Message message;
  wire::LogReadReply& reply = *message.mutable_log()->mutable_read_reply();
  for (const Entry& entry : entries) {
    if (entry.header.kind == kDeltaEntry) {
      AddDelta(entry, read.request, reply);
    } else if (read.request.slot_count() == 0) {
      AddUpdates(entry, read.request, distributor_, reply);
    } else {
      AddSlotUpdates(entry, read.request, partitions_, reply);
    }
  }
  partitions_.EvictEntries();
  // A reader that is further behind would evict its chunks before it reads them.
  const uint64_t version =
      reply.updates().empty() ? read.request.after_version() : reply.updates().rbegin()->version();
  reply.set_permits_subscription(
      version >= committed_.last_header().version.value ||
      std::ranges::any_of(reply.updates(), &wire::UpdateRecord::has_reference));
  if (!reply.permits_subscription() && !reply.updates().empty()) {
    RecordLaggingReader(read, Version(version));
  }
  *reply.mutable_bounds() = committed_.GetBounds();
  reply.set_is_current(raft_.IsCurrent());
  *reply.mutable_hint() = MakeLeaderHint(raft_);
  rpc_.Reply(read.caller, std::move(message));
}

}  // namespace spantree
