#include "cluster/epoch/work_order.h"

#include "cluster/codec/tour_codec.h"
#include "graph/array_codec.h"

namespace spantree {

const std::string& UpdatePartition::GetEncodedUpdates(Slot slot) {
  std::vector<std::string>& slot_updates = updates_by_slot_count_[slot.count()];
  if (slot_updates.empty()) {
    size_t byte_count = 0;
    for (const auto& record : updates_.records) byte_count += record->encoded_updates.size();
    slot_updates.resize(slot.count());
    for (std::string& encoded : slot_updates) encoded.reserve(byte_count * 9 / 8 / slot.count());
    for (const auto& record : updates_.records) {
      AppendUpdatesBySlot(record->encoded_updates, slot_updates);
    }
  }
  return slot_updates.at(slot.index());
}

wire::Message WorkOrder::BuildReply() && {
  for (int index = 0; index < reply.slots_size(); ++index) {
    wire::WorkReply::Slot& work = *reply.mutable_slots(index);
    const Slot slot(work.from().slot());
    const auto& [base_updates, attempt_updates] = slot_sources[index];
    if (attempt_updates) work.set_attempt_updates(attempt_updates->GetEncodedUpdates(slot));
    if (!base_updates) continue;
    const std::string& encoded_updates = base_updates->GetEncodedUpdates(slot);
    if (work.has_committed_updates()) work.set_committed_updates(encoded_updates);
    std::vector<SiteId> sites;
    for (const Update& update : DecodeUpdates(encoded_updates)) AppendPutSites(update, sites);
    work.set_labels(EncodeArray(view->GetPositions(sites)));
  }
  for (const auto& splice : splices) reply.mutable_base()->add_splices(splice ? splice->bytes : "");
  if (fragments) reply.set_fragments(fragments->bytes);

  wire::Message message;
  message.set_reply_to(caller.request_id);
  *message.mutable_cluster()->mutable_work_reply() = std::move(reply);
  return message;
}

}  // namespace spantree
