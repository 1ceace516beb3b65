#include "cluster/control/outage_table.h"

namespace spantree {

Duration OutageTable::GetDuration(Address service) const {
  const auto entry = outages_.find(service);
  return entry == outages_.end() ? Duration(0) : entry->second;
}

std::optional<wire::Message> OutageTable::PublishOutages(uint64_t term, Outages outages) {
  if (outages_.empty() && outages.empty()) return std::nullopt;
  outages_ = std::move(outages);
  wire::Message message;
  wire::OutageNotice& notice = *message.mutable_cluster()->mutable_outage_notice();
  notice.set_term(term);
  for (const auto& [service, duration] : outages_) {
    wire::OutageNotice::Outage& outage = *notice.add_outages();
    outage.set_node(service.node);
    outage.set_service(static_cast<uint32_t>(service.service));
    outage.set_duration_us(duration.count());
  }
  return message;
}

void OutageTable::HandleNotice(const wire::OutageNotice& notice) {
  outages_.clear();
  for (const wire::OutageNotice::Outage& outage : notice.outages()) {
    outages_[{outage.node(), static_cast<ServiceKind>(outage.service())}] =
        Duration(outage.duration_us());
  }
}

}  // namespace spantree
