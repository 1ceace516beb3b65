#include "cluster/query/what_if_attempt.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "forest/certificate_limit.h"
#include "forest/forest.h"
#include "graph/change_kinds.h"
#include "graph/link_codec.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

struct WhatIfOutput {
  UninitializedVector<LabelledLink> certificate;
  std::vector<Link> changed_links;
  std::vector<LinkId> absent_ids;  // Deleted or repriced, but absent at the base version.
};

std::string EncodeOutput(const WhatIfOutput& output) {
  ColumnWriter writer;
  WriteList(output.certificate, writer);
  WriteList(output.changed_links, writer);
  WriteList(output.absent_ids, writer);
  return std::move(writer).TakeBytes();
}

void AppendDecodedOutput(std::string_view encoded, WhatIfOutput& output) {
  ColumnReader reader(encoded);
  AppendList(reader, output.certificate);
  AppendList(reader, output.changed_links);
  AppendList(reader, output.absent_ids);
  reader.CheckEnd();
}

std::vector<LinkId> FindAbsentIds(const LinkStore& store, std::span<const Update> updates) {
  std::vector<LinkId> ids;
  for (const Update& update : updates) {
    if (update.operation != Operation::kPut) ids.push_back(update.link.id);
  }
  boost::unordered_flat_set<LinkId> stored_ids;
  for (const Link& link : store.FindLinks(ids)) stored_ids.insert(link.id);
  std::erase_if(ids, [&](LinkId id) { return stored_ids.contains(id); });
  return ids;
}

std::vector<uint32_t> FindNoOpIndexes(std::span<const Update> updates,
                                      std::span<const LinkId> initially_absent_ids) {
  boost::unordered_flat_set<LinkId> absent_ids(initially_absent_ids.begin(),
                                               initially_absent_ids.end());
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < updates.size(); ++index) {
    const auto& [operation, link] = updates[index];
    if (operation == Operation::kPut) {
      absent_ids.erase(link.id);
    } else if (absent_ids.contains(link.id)) {
      indexes.push_back(index);
    } else if (operation == Operation::kDelete) {
      absent_ids.insert(link.id);
    }
  }
  return indexes;
}

void SortEachKindById(TreeChange& change) {
  const auto repriced_count = std::ssize(SplitByKind(change).repriced);
  const auto get_id = [](const Link& link) { return link.id.value; };
  for (std::vector<Link>* links : {&change.removed, &change.added}) {
    std::vector<Link> repriced(links->end() - repriced_count, links->end());
    links->resize(links->size() - repriced_count);
    RadixSort(*links, get_id);
    RadixSort(repriced, get_id);
    links->insert(links->end(), repriced.begin(), repriced.end());
  }
}

}  // namespace

std::string SearchWhatIfSlot(LinkStore& store, const Fragments& fragments,
                             std::span<const Update> updates) {
  SearchResult result = store.Search(updates, fragments);
  WhatIfOutput output = {.changed_links = std::move(result.changed_links),
                         .absent_ids = FindAbsentIds(store, updates)};
  AppendCopies(store.LabelCertificate(result.certificate), output.certificate);
  return EncodeOutput(output);
}

std::string MergeWhatIfOutputs(const Fragments& fragments, std::span<const std::string> outputs) {
  WhatIfOutput merged;
  for (const std::string& output : outputs) {
    LimitCertificateLinks(merged.certificate, fragments);
    AppendDecodedOutput(output, merged);
  }
  KeepSpanningForest(merged.certificate, fragments);
  return EncodeOutput(merged);
}

WhatIfResult PlanWhatIf(const ForestView& view, std::span<const Update> updates,
                        const EpochCuts& cuts, std::string_view output) {
  WhatIfOutput slots;
  AppendDecodedOutput(output, slots);
  Candidates candidates{.crossing = std::move(slots.certificate)};
  ClassifyLinks(view, cuts, slots.changed_links, candidates);
  WhatIfResult result{.before = view.GetSummary(),
                      .no_op_indexes = FindNoOpIndexes(updates, slots.absent_ids)};
  std::tie(result.change, result.after) =
      PreviewDelta(view, PlanDelta(view, cuts, std::move(candidates)));
  SortEachKindById(result.change);
  return result;
}

}  // namespace spantree
