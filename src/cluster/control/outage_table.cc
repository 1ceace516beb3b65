#include "cluster/control/outage_table.h"

namespace spantree {
namespace {

constexpr Duration kStoredResolution = std::chrono::milliseconds(500);

void EncodeOutage(Address service, Duration duration, wire::OutageNotice::Outage& outage) {
  outage.set_node(service.node);
  outage.set_service(static_cast<uint32_t>(service.service));
  outage.set_duration_us(duration.count());
}

template <class Entry>
Address DecodeService(const Entry& entry) {
  return {entry.node(), static_cast<ServiceKind>(entry.service())};
}

}  // namespace

Duration OutageTable::GetDuration(Address service) const {
  const auto entry = outages_.find(service);
  return entry == outages_.end() ? Duration(0) : entry->second;
}

RestartMonitor OutageTable::CreateRestartMonitor(Address service, TimePoint now) const {
  const auto entry = restarts_.find(service);
  return entry == restarts_.end() ? RestartMonitor() : RestartMonitor(entry->second, now);
}

std::optional<wire::Message> OutageTable::PublishOutages(uint64_t term, Outages outages,
                                                         Restarts restarts,
                                                         std::set<Address> full_services,
                                                         bool is_notice_required) {
  const bool was_empty = IsEmpty();
  outages_ = std::move(outages);
  restarts_ = std::move(restarts);
  full_services_ = std::move(full_services);
  if (was_empty && IsEmpty() && !is_notice_required) return std::nullopt;
  wire::Message message;
  wire::OutageNotice& notice = *message.mutable_cluster()->mutable_outage_notice();
  notice.set_term(term);
  for (const auto& [service, duration] : outages_) {
    EncodeOutage(service, duration, *notice.add_outages());
  }
  for (const Address service : full_services_)
    EncodeOutage(service, {}, *notice.add_full_services());
  for (const auto& [service, state] : restarts_) *notice.add_restarts() = state;
  return message;
}

void OutageTable::HandleNotice(const wire::OutageNotice& notice) {
  *this = {};
  for (const wire::OutageNotice::Outage& outage : notice.outages()) {
    outages_[DecodeService(outage)] = Duration(outage.duration_us());
  }
  for (const auto& state : notice.restarts()) restarts_[DecodeService(state)] = state;
  for (const auto& service : notice.full_services()) full_services_.insert(DecodeService(service));
}

wire::OutageNotice OutageTable::MakeStoredNotice(Duration timeout) const {
  wire::OutageNotice notice;
  for (const auto& [service, duration] : outages_) {
    if (duration < kStoredResolution) continue;
    EncodeOutage(service,
                 std::min(duration - duration % kStoredResolution, timeout + kStoredResolution),
                 *notice.add_outages());
  }
  for (const Address service : full_services_)
    EncodeOutage(service, {}, *notice.add_full_services());
  return notice;
}

}  // namespace spantree
