#include "log/witness.h"

#include <fmt/format.h>

#include <algorithm>

#include "log/history_merge.h"

namespace spantree {

wire::History Witness::GetHistory() const {
  const std::scoped_lock lock(mutex_);
  return history_;
}

void Witness::FillStamp(wire::HistoryStamp& stamp) const {
  const std::scoped_lock lock(mutex_);
  stamp.set_timeline_id(GetLastTimeline(history_).id());
  stamp.set_term(history_.last_position().term());
  stamp.set_index(history_.last_position().index());
  stamp.set_is_superseded(history_.has_superseded_by());
  stamp.set_generation_id(generation_id_);
  stamp.set_first_release_recovery_count(history_.first_release_recovery_count());
}

bool Witness::ContainsState(const wire::History& origin, Epoch epoch, Version version) const {
  const std::scoped_lock lock(mutex_);
  return (origin.cluster_id() == cluster_id_ || origin.timelines().empty()) &&
         spantree::ContainsState(history_, origin, epoch, version);
}

bool Witness::IsStopped() const {
  const std::scoped_lock lock(mutex_);
  return history_.has_superseded_by() || (foreign_claim_ && foreign_claim_->has_leader);
}

std::optional<Error> Witness::GetRefusal() const {
  const std::scoped_lock lock(mutex_);
  if (foreign_claim_ && foreign_claim_->has_leader) {
    return Error{wire::UNAVAILABLE, foreign_claim_->description};
  }
  if (has_successor()) {
    return Error{
        wire::UNAVAILABLE,
        fmt::format("this node is of generation {}, which has no leader, and the cluster has "
                    "been recovered as generation {}. If the recovery plan lists this node, "
                    "stop it and run `spantree recover apply`. If that generation is only a copy "
                    "of this cluster, stop "
                    "its nodes and restart this one. Otherwise stop this node, rename its data "
                    "directory, which may hold writes that the recovery has lost, and start it "
                    "with a new one and with --seeds of the recovered cluster",
                    generation_id(), successor_id_.load())};
  }
  if (!history_.has_superseded_by()) return std::nullopt;
  const wire::History& other = history_.superseded_by();
  return Error{
      wire::UNAVAILABLE,
      fmt::format("this node's history (timeline {:016x}, log index {}) is superseded by another "
                  "(timeline {:016x}, log index {}). Each may have acknowledged writes that the "
                  "other lacks, so keep all data directories. To join the other, stop this node, "
                  "rename its data directory and start it with a new one, into which you copy the "
                  "subdirectories forest and shard: they can hold the other's only checkpoints. To "
                  "continue this history instead, stop its nodes and run `spantree recover` on "
                  "their directories",
                  GetLastTimeline(history_).id(), history_.last_position().index(),
                  GetLastTimeline(other).id(), other.last_position().index())};
}

std::optional<ForeignClaim> Witness::GetForeignClaim() const {
  const std::scoped_lock lock(mutex_);
  return foreign_claim_;
}

const wire::Timeline* Witness::ExtendTimeline(uint64_t timeline_id, LogPosition position,
                                              uint64_t first_release_recovery_count) {
  if (!IsComparablePosition(history_, timeline_id, first_release_recovery_count)) return nullptr;
  const wire::Timeline& last = GetLastTimeline(history_);
  if (timeline_id == last.id()) {
    // The terms of timeline 0 are not comparable, as in ContainsPosition.
    const LogPosition end = DecodePosition(history_.last_position());
    if (last.number() > 0 ? position > end : position.index > end.index) {
      *history_.mutable_last_position() = EncodePosition(position);
    }
    return &last;
  }
  const auto found = std::ranges::find(history_.timelines(), timeline_id, &wire::Timeline::id);
  const wire::Timeline& timeline =
      found == history_.timelines().end() ? wire::Timeline::default_instance() : *found;
  const bool contains_position =
      timeline.id() == timeline_id && ContainsPosition(history_, timeline.number(), position);
  return contains_position ? &timeline : nullptr;
}

StampMatch Witness::RecordStamp(const wire::HistoryStamp& stamp) {
  const std::scoped_lock lock(mutex_);
  if (stamp.generation_id() != generation_id_) return StampMatch::kUnknown;
  const wire::Timeline* timeline = ExtendTimeline(
      stamp.timeline_id(), {stamp.term(), stamp.index()}, stamp.first_release_recovery_count());
  if (!timeline || stamp.is_superseded() != history_.has_superseded_by()) {
    return StampMatch::kUnknown;
  }
  return timeline == &GetLastTimeline(history_) ? StampMatch::kCurrent : StampMatch::kEarlier;
}

bool Witness::RecordCommit(uint64_t timeline_id, LogPosition position, uint64_t members_revision,
                           uint64_t first_release_recovery_count) {
  const std::scoped_lock lock(mutex_);
  const wire::Timeline* timeline =
      ExtendTimeline(timeline_id, position, first_release_recovery_count);
  if (timeline == nullptr) return false;
  history_.set_members_revision(std::max(history_.members_revision(), members_revision));
  return true;
}

void Witness::SetHistory(wire::History history) {
  const auto get_state = [](const wire::History& each) {
    return std::pair(GetGenerationId(each), each.has_superseded_by());
  };
  if (get_state(history) != get_state(history_)) ++reset_count_;
  history_ = std::move(history);
  const uint64_t generation_id = GetGenerationId(history_);
  if (generation_id_.exchange(generation_id) != generation_id) successor_id_ = 0;
}

void Witness::RecordHistory(const wire::History& other) {
  if (other.cluster_id() != cluster_id_) return;
  const std::scoped_lock lock(mutex_);
  wire::History merged = history_;
  MergeOwnHistory(merged, other);
  SetHistory(std::move(merged));
}

void Witness::RecordPeerHistory(const wire::History& other, TimePoint now) {
  if (other.cluster_id() != cluster_id_) return;
  const std::scoped_lock lock(mutex_);
  wire::History merged = history_;
  MergeHistory(merged, other);
  SetHistory(std::move(merged));
  if (IsSuccessor(other, history_) && !other.has_superseded_by() && !HasLeader(now)) {
    successor_id_ = GetGenerationId(other);
  }
}

void Witness::RecordLeaderContact(uint64_t members_revision, TimePoint expiry_time) {
  const std::scoped_lock lock(mutex_);
  successor_id_ = 0;
  history_.set_members_revision(std::max(history_.members_revision(), members_revision));
  leader_expiry_time_ = expiry_time;
}

void Witness::RecordForeignClaim(ForeignClaim claim) {
  const std::scoped_lock lock(mutex_);
  if (foreign_claim_ && foreign_claim_->has_leader) return;
  if (claim.has_leader) ++reset_count_;
  foreign_claim_ = std::move(claim);
}

}  // namespace spantree
