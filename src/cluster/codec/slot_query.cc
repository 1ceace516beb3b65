#include "cluster/codec/slot_query.h"

#include "graph/array_codec.h"

namespace spantree {

std::string EncodeEpochId(Epoch epoch, Version version, uint64_t tour_hash) {
  return EncodeArray(std::array{epoch.value, version.value, tour_hash});
}

std::string GetEpochId(const wire::SlotQuery& query, const ForestView& view) {
  if (query.link_ids().empty()) return "";
  return EncodeEpochId(view.GetEpoch(), view.GetVersion(), view.GetTourHash());
}

SlotQueryPlan::SlotQueryPlan(const wire::SlotQuery& query, std::shared_ptr<const ForestView> view,
                             uint32_t slot_count)
    : analysis(std::move(view), DecodeArray<LinkId>(query.link_ids()),
               DecodeArray<LinkId>(query.tolerance_link_ids())) {
  for (const LinkId id : analysis.non_tree_link_ids()) {
    tasks[GetSlot(id, slot_count)].mutable_link_ids()->append(AsBytes(std::array{id}));
  }
  for (const TreeLink& cut : analysis.cuts().links) {
    if (IsVirtual(cut.link)) continue;
    const LinkId id = cut.link.id;
    tasks[GetSlot(id, slot_count)].mutable_cut_link_ids()->append(AsBytes(std::array{id}));
  }
  if (query.link_ids().empty() || !analysis.cuts().links.empty()) {
    for (Slot slot = 0; slot < slot_count; ++slot) tasks.try_emplace(slot);
  }
  for (auto& [slot, task] : tasks) task.set_slot(slot);
}

void MergeSlotQueryResults(const wire::SlotQueryResult& source, wire::SlotQueryResult& target) {
  auto certificate = DecodeArray<CrossingLink>(target.certificate() + source.certificate());
  const uint64_t microseconds =
      std::max(target.foreground_microseconds(), source.foreground_microseconds());
  target.MergeFrom(source);
  UnionFind groups(target.fragment_count());
  KeepSpanningForest(certificate, groups);
  target.set_certificate(EncodeArray(certificate));
  target.set_foreground_microseconds(microseconds);
}

wire::Message MakeSlotQueryResultMessage(wire::SlotQueryResult result) {
  wire::Message message;
  *message.mutable_cluster()->mutable_slot_query_result() = std::move(result);
  return message;
}

}  // namespace spantree
