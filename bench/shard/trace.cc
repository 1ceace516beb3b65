#include "trace.h"

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

constexpr size_t kLinksPerBlock = 65'536;

// The slots that are not traced share this many stores, which is faster than one store each.
constexpr uint32_t kSharedStoreCount = 5;

size_t GetStoreIndex(LinkId id, const TraceOptions& options) {
  const uint32_t slot = GetSlotIndex(id, options.slot_count);
  if (slot < options.traced_slot_count) return slot;
  return options.traced_slot_count + (slot - options.traced_slot_count) % kSharedStoreCount;
}

void ComputeLabels(const ForestView& view, LabelledUpdates& batch) {
  std::vector<SiteId> sites;
  for (const auto& [operation, link] : batch.updates) {
    if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
  }
  batch.labels = view.GetPositions(sites);
}

std::vector<LabelledUpdates> MakeInitialBlocks(const workload::Workload& workload,
                                               const ForestView& view, size_t store_index,
                                               const TraceOptions& options) {
  const workload::SyntheticGraph& graph = workload.graph();
  std::vector<bool> is_required(graph.link_count(), store_index < options.traced_slot_count);
  for (const uint32_t index : workload.initial_tree()) is_required[index] = true;
  std::vector<LabelledUpdates> blocks(1);
  for (uint64_t index = 0; index < graph.link_count(); ++index) {
    if (!is_required[index] && MixBits(index) % 100 >= options.untraced_link_percent) continue;
    if (GetStoreIndex(graph.GetLinkId(index), options) != store_index) continue;
    if (blocks.back().updates.size() == kLinksPerBlock) blocks.emplace_back();
    blocks.back().updates.push_back(Update::MakePut(graph.GetLink(index)));
  }
  for (LabelledUpdates& block : blocks) ComputeLabels(view, block);
  return blocks;
}

TracedEpoch RunEpoch(const std::vector<Update>& updates, Forest& forest,
                     std::span<LinkStore> stores, const TraceOptions& options) {
  const size_t thread_count = options.workload.thread_count;
  TracedEpoch epoch{.slots = std::vector<LabelledUpdates>(stores.size())};
  for (const Update& update : updates) {
    epoch.slots[GetStoreIndex(update.link.id, options)].updates.push_back(update);
  }
  const auto base_view = forest.GetView();
  const EpochCuts cuts = FindCuts(*base_view, updates);
  epoch.fragments = cuts.fragments;
  std::vector<SearchResult> results(stores.size());
  RunInParallel(stores.size(), thread_count, [&](size_t slot) {
    results[slot] = stores[slot].Search(epoch.slots[slot].updates, cuts.fragments);
  });
  Candidates candidates;
  for (size_t slot = 0; slot < stores.size(); ++slot) {
    const SearchResult& result = results[slot];
    epoch.certificate_hashes.push_back(HashCertificate(result.certificate));
    std::ranges::copy(stores[slot].LabelCertificate(result.certificate),
                      std::back_inserter(candidates.crossing));
    ClassifyLinks(*base_view, cuts, result.changed_links, candidates);
  }
  const std::string delta = PlanDelta(*base_view, cuts, std::move(candidates));
  epoch.splice = forest.ApplyDelta(delta, base_view->GetVersion() + updates.size()).splice;
  FinishCompactions(forest);
  const auto view = forest.GetView();
  RunInParallel(stores.size(), thread_count, [&](size_t slot) {
    ComputeLabels(*view, epoch.slots[slot]);
    stores[slot].ApplySplice(epoch.splice);
    stores[slot].ApplyUpdates(epoch.slots[slot].updates, epoch.slots[slot].labels);
    FinishCompactions(stores[slot]);
  });
  epoch.slots.resize(options.traced_slot_count);
  return epoch;
}

std::unique_ptr<Forest> BuildInitialForest(const workload::Workload& workload) {
  const workload::SyntheticGraph& graph = workload.graph();
  std::vector<Link> tree_links;
  for (const uint32_t index : workload.initial_tree()) tree_links.push_back(graph.GetLink(index));
  return Forest::Build(std::move(tree_links), Epoch(1), Version(graph.link_count()));
}

}  // namespace

uint64_t HashCertificate(std::span<const CrossingLink> certificate) {
  return std::hash<std::string_view>()(AsBytes(certificate));
}

SingleCutTrace RecordSingleCuts(const TraceOptions& options) {
  const workload::Workload workload(options.workload);
  const auto forest = BuildInitialForest(workload);
  const auto view = forest->GetView();
  SingleCutTrace trace{MakeInitialBlocks(workload, *view, 0, options)};
  const auto stream = workload.CreateUpdateStream();
  while (trace.attempts.size() < options.epoch_count) {
    const std::vector<Update> updates = {stream->DrawUpdate()};
    if (updates[0].operation != Operation::kDelete) continue;
    TracedEpoch attempt{FindCuts(*view, updates).fragments, Splice(), {{updates}}};
    if (attempt.fragments.count > 1) trace.attempts.push_back(std::move(attempt));
  }
  return trace;
}

Trace RecordTrace(const TraceOptions& options) {
  const workload::Workload workload(options.workload);
  const auto forest = BuildInitialForest(workload);

  Trace trace;
  trace.initial_blocks.resize(options.traced_slot_count);
  std::vector<LinkStore> stores(
      std::min(options.slot_count, options.traced_slot_count + kSharedStoreCount));
  const auto view = forest->GetView();
  RunInParallel(stores.size(), options.workload.thread_count, [&](size_t slot) {
    std::vector<LabelledUpdates> blocks = MakeInitialBlocks(workload, *view, slot, options);
    for (const LabelledUpdates& block : blocks)
      stores[slot].ApplyUpdates(block.updates, block.labels);
    if (slot < options.traced_slot_count) trace.initial_blocks[slot] = std::move(blocks);
    FinishCompactions(stores[slot]);
  });

  const auto stream = workload.CreateUpdateStream();
  const auto burst_stream =
      options.burst_updates_per_epoch > 0 ? workload.CreateBurstStream() : nullptr;
  while (trace.epochs.size() < options.epoch_count) {
    std::vector<Update> updates(options.updates_per_epoch + options.burst_updates_per_epoch);
    for (size_t index = 0; index < updates.size(); ++index) {
      updates[index] = (index < options.updates_per_epoch ? stream : burst_stream)->DrawUpdate();
    }
    trace.epochs.push_back(RunEpoch(updates, *forest, stores, options));
  }
  return trace;
}

}  // namespace spantree
