#include "log/read_server.h"

#include "io/checksum.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

constexpr size_t kMaxReplyBytes = 2 << 20;  // Before filtering; one record may exceed it.
constexpr size_t kMaxWaitingReads = 16'384;
constexpr size_t kMaxConcurrentLoads = 32;

void AddDelta(const Entry& entry, const wire::LogReadRequest& request, wire::LogReadReply& reply) {
  wire::DeltaRecord& delta = *reply.add_deltas();
  delta.set_epoch(entry.header.epoch.value);
  delta.set_version(entry.header.epoch_version.value);
  delta.set_coordinator(entry.header.coordinator);
  delta.set_omits_payload(request.has_known_delta_checksum() &&
                          request.known_delta_checksum() == ComputeChecksum(*entry.payload));
  if (!delta.omits_payload()) delta.set_payload(*entry.payload);
}

void AddUpdates(const Entry& entry, wire::LogReadReply& reply) {
  wire::UpdateRecord& record = *reply.add_updates();
  record.set_from_version(GetPreviousVersion(entry.header).value);
  record.set_version(entry.header.version.value);
  record.set_bulk_role(static_cast<uint32_t>(entry.header.bulk_role));
  if (entry.header.kind == EntryKind::kUpdates)
    *record.mutable_encoded_updates() = entry.GetUpdates();
}

// A filtered reply has one record.
void AddSlotUpdates(const Entry& entry, const wire::LogReadRequest& request,
                    SlotPartitionCache& partitions, wire::LogReadReply& reply) {
  if (reply.updates().empty()) {
    reply.add_updates()->set_from_version(GetPreviousVersion(entry.header).value);
  }
  wire::UpdateRecord& record = *reply.mutable_updates(0);
  record.set_version(entry.header.version.value);
  if (entry.header.kind != EntryKind::kUpdates) return;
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
  const Read read{caller, request};
  if (TryAnswer(read)) return;
  if (waiting_reads_.size() >= kMaxWaitingReads) {
    return rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, fmt::format("{} reads are waiting", waiting_reads_.size())});
  }
  waiting_reads_.emplace(++last_read_id_, read);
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
    if (GetPreviousVersion(log.GetHeader(log.FindFirstIndexAfter(version))) != version) {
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
    return is_complete ? end_index : log.FindFirstIndexAfter(version);
  };
  LogIndex update_index = find_updates(Version(request.after_version()));
  LogIndex delta_index =
      request.has_after_epoch() ? log.FindFirstIndexAfter(Epoch(request.after_epoch())) : end_index;

  std::vector<Entry> entries;
  size_t byte_count = 0;
  while (std::min(update_index, delta_index) < end_index && byte_count < kMaxReplyBytes) {
    const Entry& entry = entries.emplace_back(log.GetEntry(std::min(update_index, delta_index)));
    // A packed entry grows at the reader.
    byte_count += std::max(entry.GetByteCount(), entry.header.update_count * sizeof(Link));
    if (entry.header.kind == EntryKind::kDelta) {
      delta_index = log.FindFirstIndexAfter(entry.header.epoch);
    } else {
      update_index = find_updates(entry.header.version);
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
  load_payloads_(std::move(entries), [this, read](const std::vector<Entry>& loaded) {
    --load_count_;
    if (loaded.empty()) return HandleRead(read.caller, read.request);
    SendEntries(read, loaded);
  });
}

void ReadServer::SendEntries(const Read& read, const std::vector<Entry>& entries) {
  wire::Message message;
  wire::LogReadReply& reply = *message.mutable_log()->mutable_read_reply();
  for (const Entry& entry : entries) {
    if (entry.header.kind == EntryKind::kDelta) {
      AddDelta(entry, read.request, reply);
    } else if (read.request.slot_count() == 0) {
      AddUpdates(entry, reply);
    } else {
      AddSlotUpdates(entry, read.request, partitions_, reply);
    }
  }
  partitions_.EvictEntries();
  *reply.mutable_bounds() = committed_.GetBounds();
  reply.set_is_current(raft_.IsCurrent());
  *reply.mutable_hint() = MakeLeaderHint(raft_);
  rpc_.Reply(read.caller, std::move(message));
}

}  // namespace spantree
