#include "cluster/query/link_details_query.h"

#include "cluster/codec/tour_codec.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

std::string FindLinks(SlotSnapshot& snapshot, std::string_view encoded_fragments,
                      std::string_view input, Runtime& runtime) {
  const auto lookup = ParseMessage<wire::LinkLookup>(input);
  wire::FoundLinks found;
  found.set_links(EncodeArray(snapshot.FindLinks(DecodeArray<LinkId>(lookup.link_ids()))));
  if (!encoded_fragments.empty()) {
    const Fragments fragments = DecodeFragments(encoded_fragments);
    std::vector<Update> deletes;
    std::ranges::transform(DecodeArray<LinkId>(lookup.cut_link_ids()), std::back_inserter(deletes),
                           Update::MakeDelete);
    found.set_certificate(EncodeArray(snapshot.store().Search(deletes, fragments).certificate));
    found.set_fragment_count(fragments.count);
    runtime.RecordComputation(Computation::kCutSearch, fragments.count - 1);
  }
  return found.SerializeAsString();
}

std::string CombineFoundLinks(std::string_view /*shared_input*/,
                              std::span<const std::string> outputs) {
  wire::FoundLinks combined;
  for (const std::string& output : outputs) {
    const auto found = ParseMessage<wire::FoundLinks>(output);
    combined.mutable_links()->append(found.links());
    combined.mutable_certificate()->append(found.certificate());
    combined.set_fragment_count(found.fragment_count());
  }
  auto certificate = DecodeArray<CrossingLink>(combined.certificate());
  UnionFind groups(combined.fragment_count());
  KeepSpanningForest(certificate, groups);
  combined.set_certificate(EncodeArray(certificate));
  return combined.SerializeAsString();
}

void RemoveDuplicates(std::vector<LinkId>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

}  // namespace

const SlotFunction kFindLinksFunction{
    .run = FindLinks, .combine = CombineFoundLinks, .lane = Lane::kQuery};
const SlotFunction kFindReplacementsFunction{
    .run = FindLinks, .combine = CombineFoundLinks, .needs_labels = true};

bool LinkDetailsQuery::AddRequest(const AnalysisQuery& request) {
  const auto& [ids, needs_tolerance] = std::get<LinksQuery>(request);
  if (link_ids_.size() + ids.size() > kMaxLinksPerQuery) return false;
  if (needs_tolerance) {
    if (tolerance_link_ids_.size() + ids.size() > kMaxTolerancesPerQuery) return false;
    std::ranges::copy(ids, std::back_inserter(tolerance_link_ids_));
  }
  std::ranges::copy(ids, std::back_inserter(link_ids_));
  return true;
}

std::optional<SlotTask> LinkDetailsQuery::StartQuery(const SnapshotContext& context) {
  RemoveDuplicates(link_ids_);
  RemoveDuplicates(tolerance_link_ids_);
  const EpochCuts& cuts = analysis_.emplace(context.view, link_ids_, tolerance_link_ids_).cuts();

  std::map<Slot, wire::LinkLookup> lookups;
  for (const LinkId id : analysis_->non_tree_link_ids()) {
    lookups[context.GetSlot(id)].mutable_link_ids()->append(AsBytes(std::array{id}));
  }
  for (const TreeLink& cut : cuts.links) {
    if (IsVirtual(cut.link)) continue;
    lookups[context.GetSlot(cut.link.id)].mutable_cut_link_ids()->append(
        AsBytes(std::array{cut.link.id}));
  }
  SlotTask task = cuts.links.empty()
                      ? SlotTask{&kFindLinksFunction}
                      : context.CreateTaskForAllSlots(kFindReplacementsFunction,
                                                      EncodeFragments(cuts.fragments));
  for (const auto& [slot, lookup] : lookups) task.inputs[slot] = lookup.SerializeAsString();
  if (task.inputs.empty()) return ContinueQuery(context, "");
  return task;
}

std::optional<SlotTask> LinkDetailsQuery::ContinueQuery(const SnapshotContext& /*context*/,
                                                        std::string_view output) {
  const auto found = ParseMessage<wire::FoundLinks>(output);
  details_ = analysis_->ComputeDetails(DecodeArray<Link>(found.links()),
                                       DecodeArray<CrossingLink>(found.certificate()));
  return std::nullopt;
}

Result<AnalysisResult> LinkDetailsQuery::GetResult(const AnalysisQuery& request) {
  const auto& [ids, needs_tolerance] = std::get<LinksQuery>(request);
  AnalysisResult result{analysis_->GetVersion()};
  for (const LinkId id : ids) {
    result.links.push_back(details_[id]);
    if (!needs_tolerance) result.links.back().swap_link.reset();
  }
  return result;
}

}  // namespace spantree
