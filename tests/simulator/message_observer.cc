#include "simulator/message_observer.h"

#include "graph/check.h"
#include "io/supported_protocols.h"
#include "log/packed_updates.h"
#include "log/version_gap.h"
#include "raft/members.h"

namespace spantree::sim {

std::vector<UpdateRecord> MessageObserver::ObserveMessage(const Envelope& envelope) {
  const wire::Message& message = envelope.message;
  ObservePlacement(message.cluster().report_reply().placement());
  // A loading slot would wait forever to reach a history that starts after its labels.
  const wire::LabelReply& labels = message.cluster().label_reply();
  SPANTREE_CHECK(labels.history_version() <= labels.committed().version(),
                 "history_version={} label_version={}", labels.history_version(),
                 labels.committed().version());
  const wire::RaftMessage& raft = message.log().raft();
  for (const wire::LogEntry& entry : raft.append_request().entries()) {
    ObserveEntry(entry);
    CheckDeltaInputs(raft, entry);
  }
  CheckReadIndex(message);
  if (raft.term() == log_members_position_.term &&
      raft.append_request().commit_index() >= log_members_position_.index) {
    committed_log_members_ = log_members_;
  }
  if (message.log().has_chunk()) chunks_.AddChunk(message.log().chunk());
  const wire::LogReadRequest& request = message.log().read_request();
  if (request.slot_count() != 0) slot_request_ids_.insert(message.request_id());
  if (Version(request.after_version()) > last_version_) {
    skipping_request_ids_.insert(message.request_id());
  }
  std::vector<UpdateRecord> records;
  if (envelope.destination.service == ServiceKind::kForest &&
      !slot_request_ids_.contains(message.reply_to())) {
    bool is_deferred = skipping_request_ids_.contains(message.reply_to());
    for (const wire::UpdateRecord& update : message.log().read_reply().updates()) {
      is_deferred = is_deferred || !AddRecord(update, records);
      if (is_deferred) deferred_records_.emplace(Version(update.from_version()), update);
    }
  }
  ReleaseDeferredRecords(records);
  return records;
}

bool MessageObserver::AddRecord(const wire::UpdateRecord& update,
                                std::vector<UpdateRecord>& records) {
  wire::ChunkRequest gaps;
  if (chunks_.FindGaps(update.reference(), gaps) > 0) return false;
  std::string encoded_updates = update.encoded_updates();
  if (update.has_reference()) chunks_.AppendRange(update.reference(), encoded_updates);
  records.push_back({Version(update.from_version()), Version(update.version()),
                     UnpackUpdates(std::move(encoded_updates))});
  last_version_ = std::max(last_version_, records.back().version);
  return true;
}

void MessageObserver::ReleaseDeferredRecords(std::vector<UpdateRecord>& records) {
  for (auto next = deferred_records_.begin();
       next != deferred_records_.end() && next->first <= last_version_;) {
    next = AddRecord(next->second, records) ? deferred_records_.erase(next) : std::next(next);
  }
}

void MessageObserver::ObserveEntry(const wire::LogEntry& entry) {
  wire::LogCommand command;
  const auto header = DecodeStruct<EntryHeader>(entry.header());
  if (header.kind != EntryKind::kCommand || !command.ParseFromString(entry.payload())) return;
  if (command.members().revision() > log_members_.revision()) {
    log_members_ = command.members();
    log_members_position_ = header.GetPosition();
  }
  for (const uint64_t id : command.evict_sessions().ids()) evicted_sessions_.emplace(id);
  if (command.catalog().has_close_session()) {
    closed_sessions_.emplace(command.catalog().close_session());
  }
}

// A delta is computed from committed entries, and only their leader can commit those of its term.
void MessageObserver::CheckDeltaInputs(const wire::RaftMessage& message,
                                       const wire::LogEntry& entry) {
  const auto header = DecodeStruct<LogHeader>(entry.header());
  if (header.term != message.term()) return;
  LeaderEntries& entries = leader_entries_[{message.boot_nonce(), header.term}];
  if (header.update_count > 0) entries.updates[header.version] = header.index;
  if (header.kind != kDeltaEntry) return;
  entries.deltas[header.epoch] = header.index;
  LogIndex input_index = entries.deltas[Epoch(header.epoch.value - 1)];
  const auto next_update = entries.updates.upper_bound(header.epoch_version);
  if (next_update != entries.updates.begin()) {
    input_index = std::max(input_index, std::prev(next_update)->second);
  }
  SPANTREE_CHECK(input_index <= message.append_request().commit_index(),
                 "the delta of epoch={} in term={} covers the uncommitted index={}", header.epoch,
                 header.term, input_index);
}

// No request may make linearizable reads wait for an epoch that is not committed. A leader whose
// log has no map yet does not know the protocol version, so it starts at the end of its log.
void MessageObserver::CheckReadIndex(const wire::Message& message) {
  if (!message.log().has_bounds()) return;
  const wire::LogBounds& bounds = message.log().bounds();
  if (!has_logged_map_)
    founding_read_index_ = std::max(founding_read_index_, bounds.observable_version());
  has_logged_map_ |= bounds.placement_revision() > 0;
  if (message.stamp().protocol_version() < kProtocolVersion7) return;
  SPANTREE_CHECK(bounds.observable_version() <=
                     std::max({bounds.last_epoch_version(), GetGapEnd(bounds.lost_versions()).value,
                               founding_read_index_}),
                 "observable_version={} is above last_epoch_version={}",
                 bounds.observable_version(), bounds.last_epoch_version());
}

void MessageObserver::ObservePlacement(const wire::Placement& placement) {
  has_had_sole_voter_ |= placement.log_members().voters_size() == 1;
  if (placement.revision() > placement_revision_ ||
      (min_replica_count_ == 0 && placement.slots_size() > 0)) {
    // An offline recovery may leave a slot with one replica, but no later map reduces one to that.
    if (placement.revision() >> kRevisionBitsPerRecovery !=
        placement_revision_ >> kRevisionBitsPerRecovery) {
      for (int index = 0; index < placement.slots_size(); ++index) {
        if (placement.slots(index).nodes_size() == 1) unreplicated_indexes_.insert(index);
      }
    }
    placement_revision_ = placement.revision();
    if (slot_count_ > 0 && slot_count_ != placement.slots_size()) ++slot_count_change_count_;
    slot_count_ = placement.slots_size();
    min_replica_count_ = SIZE_MAX;
    for (int index = 0; index < placement.slots_size(); ++index) {
      const wire::ReplicaSet& replicas = placement.slots(index);
      if (std::min(replicas.nodes_size(), replicas.home_nodes_size()) > 1)
        unreplicated_indexes_.erase(index);
      // There is one slot per shard node.
      SPANTREE_CHECK(
          replicas.nodes_size() >=
              (unreplicated_indexes_.contains(index) ? 1 : std::min(2, placement.slots_size())),
          "a slot has replica_count={} at revision={}", replicas.nodes_size(),
          placement.revision());
      min_replica_count_ = std::min<size_t>(min_replica_count_, replicas.nodes_size());
    }
  }
  if (min_replica_count_ > 0) last_versions_[min_replica_count_] = last_version_;
}

size_t MessageObserver::GetMinReplicaCountSince(Version version) const {
  for (const auto& [replica_count, last_version] : last_versions_) {
    if (last_version >= version) return replica_count;
  }
  return std::max<size_t>(min_replica_count_, 1);
}

}  // namespace spantree::sim
