#include "cluster/epoch/result_forwarder.h"

#include "cluster/topology/epoch_memory.h"
#include "forest/certificate_limit.h"
#include "graph/link_codec.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

constexpr Duration kMinForwardingDelay = std::chrono::microseconds(500);
constexpr size_t kMinCountedBytes = 16 << 10;

}  // namespace

ResultForwarder::ResultForwarder(EpochContext& context, std::shared_ptr<const Attempt> attempt,
                                 TimePoint start_time)
    : context_(context), attempt_(std::move(attempt)), relay_(kMinForwardingDelay, start_time) {}

bool ResultForwarder::NeedsSearch(const wire::WorkRequest::Slot& replica) const {
  const Slot slot(replica.slot());
  if (relay_.coverage().ContainsSlot(slot) ||
      (replica.has_searched_attempt() && IsSameAttempt(replica.searched_attempt(), attempt_->id))) {
    return false;
  }
  return !replica.is_secondary() || hedged_slots_.contains(slot) ||
         (replica.is_eager() && attempt_->cuts.fragments.count <= kMaxConcurrentSearchCutCount &&
          !spare_results_.contains(slot));
}

void ResultForwarder::RepeatResults(NodeId coordinator, Slot slot) {
  const auto first = std::ranges::find_if(covered_slots_, std::bind_front(&Slot::Overlaps, slot),
                                          &CoveredSlot::slot);
  size_t& sent_count = sent_counts_.at(coordinator);
  sent_count = std::min<size_t>(sent_count, first - covered_slots_.begin());
}

void ResultForwarder::HedgeSlot(Slot slot) {
  if (!hedged_slots_.insert(slot).second) return;
  if (const auto spare = spare_results_.extract(slot)) {
    auto& [shard, result, path] = spare.mapped();
    AddSlotResult(shard, std::move(result), path);
  }
  due_count_ = covered_slots_.size();
}

void ResultForwarder::RecordSearch(const wire::WorkRequest::Slot& replica) {
  const Slot slot(replica.slot());
  if (replica.is_secondary() && !hedged_slots_.contains(slot)) return;
  relay_.AwaitResult(slot, GetReplicaRole(replica.is_secondary()));
}

void ResultForwarder::AddSlotResult(NodeId shard, wire::SlotResult result,
                                    const CriticalPath& path) {
  const Slot slot(result.slot());
  const bool is_from_secondary = result.is_from_secondary();
  if (is_from_secondary && !hedged_slots_.contains(slot)) {
    spare_results_.try_emplace(slot, shard, std::move(result), path);
    return;
  }
  if (result.part() == wire::SlotResult::CHANGED_LINKS) {
    if (relay_.coverage().ContainsSlot(slot) || classified_links_.contains(slot)) return;
    return ClassifyResult(shard, std::move(result),
                          classified_links_[slot] = std::make_shared<Candidates>());
  }
  const bool is_whole = result.part() == wire::SlotResult::WHOLE;
  if (!is_whole && !classified_links_.contains(slot) && !relay_.coverage().ContainsSlot(slot))
    return;
  // The slot stays uncovered, so the node's next poll repeats its search.
  if (queued_bytes_[shard] > kMaxQueuedCertificateBytes + result.certificate().size()) return;
  if (!relay_.AddResult(slot, GetReplicaRole(is_from_secondary), context_.now)) return;
  path_ = path;
  covered_slots_.push_back(
      {slot, is_from_secondary,
       is_whole ? std::make_shared<Candidates>() : classified_links_.at(slot)});
  ClassifyResult(shard, std::move(result), covered_slots_.back().candidates);
}

void ResultForwarder::CertificatePool::AddSlot(std::shared_ptr<Candidates> candidates,
                                               const Fragments& fragments) {
  unmerged_link_count += candidates->crossing.size();
  unmerged_slots.push_back(std::move(candidates));
  if (links.size() + unmerged_link_count <= GetMaxUnmergedLinkCount(fragments.count)) return;
  links.reserve(links.size() + std::exchange(unmerged_link_count, 0));
  for (const std::shared_ptr<Candidates>& slot : std::exchange(unmerged_slots, {})) {
    AppendCopies(std::exchange(slot->crossing, {}), links);
  }
  KeepSpanningForest(links, fragments);
}

void ResultForwarder::ClassifyResult(NodeId shard, wire::SlotResult result,
                                     std::shared_ptr<Candidates> candidates) {
  const uint64_t update_count = attempt_->update_count / Slot(result.slot()).count();
  // A small certificate is not counted, since each completion is an event of the protocol.
  Task finish;
  if (const size_t byte_count = result.certificate().size(); byte_count >= kMinCountedBytes) {
    queued_bytes_[shard] += byte_count;
    finish = lifetime_.Guard([this, shard, byte_count] { queued_bytes_[shard] -= byte_count; });
  }
  auto classify_links = [attempt = attempt_, pool = pool_, result = std::move(result),
                         candidates = std::move(candidates)] {
    if (result.part() != wire::SlotResult::CERTIFICATE) {
      UninitializedVector<Link> changed_links;
      AppendDecodedList(result.changed_links(), changed_links);
      ClassifyLinks(*attempt->base, attempt->cuts, changed_links, *candidates);
    }
    if (result.part() != wire::SlotResult::CHANGED_LINKS) {
      AppendDecodedList(result.certificate(), candidates->crossing);
      pool->AddSlot(candidates, attempt->cuts.fragments);
    }
  };
  context_.actions.emplace_back(ComputeAction{Computation::kClassify, update_count,
                                              std::move(classify_links), std::move(finish)});
}

void ResultForwarder::AdvanceState() {
  if (relay_.TakeDueForwarding(context_.now)) due_count_ = covered_slots_.size();
  for (auto& [coordinator, sent_count] : sent_counts_) {
    if (is_merging_ || sent_count >= due_count_) continue;
    ForwardResults(coordinator, std::exchange(sent_count, covered_slots_.size()));
  }
}

void ResultForwarder::ForwardResults(NodeId coordinator, size_t first_index) {
  is_merging_ = true;
  const auto unsent = std::span(covered_slots_).subspan(first_index);
  context_.StartComputation(
      Computation::kMerge, attempt_->cuts.links.size(),
      [attempt = attempt_, pool = pool_, slots = std::vector(unsent.begin(), unsent.end())] {
        return MergeResults(*attempt, *pool, slots);
      },
      lifetime_.Guard([this, coordinator, path = path_](wire::CellResult result) mutable {
        is_merging_ = false;
        path.EndStage(PathStage::kCellMerge, context_.now);
        path.Encode(*result.mutable_path());
        wire::ClusterMessage message;
        *message.mutable_cell_result() = std::move(result);
        context_.SendToForest(coordinator, std::move(message));
      }));
}

wire::CellResult ResultForwarder::MergeResults(const Attempt& attempt, const CertificatePool& pool,
                                               const std::vector<CoveredSlot>& slots) {
  wire::CellResult result;
  *result.mutable_attempt() = attempt.id;
  Candidates merged;
  for (const auto& [slot, is_from_secondary, candidates] : slots) {
    wire::CellResult::Slot& covered = *result.add_slots();
    covered.set_slot(slot.value);
    covered.set_is_from_secondary(is_from_secondary);
  }
  const auto merge_lists = [&](auto Candidates::* list) {
    AppendParts(slots, merged.*list,
                [=](const CoveredSlot& slot) -> const auto& { return *slot.candidates.*list; });
  };
  // The pool may have taken the links of `slots`. Its links from other slots are harmless.
  size_t link_count = pool.links.size();
  for (const CoveredSlot& slot : slots) link_count += slot.candidates->crossing.size();
  merged.crossing.reserve(link_count);
  AppendCopies(pool.links, merged.crossing);
  merge_lists(&Candidates::crossing);
  merge_lists(&Candidates::light);
  merge_lists(&Candidates::unlabelled_light);
  // Sparsification: the merged certificate has at most one link per cut.
  KeepSpanningForest(merged.crossing, attempt.cuts.fragments);
  result.set_crossing_links(EncodeList(merged.crossing));
  result.set_light_links(EncodeList(merged.light));
  result.set_unlabelled_light_links(EncodeList(merged.unlabelled_light));
  return result;
}

}  // namespace spantree
