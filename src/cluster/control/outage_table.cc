#include "cluster/control/outage_table.h"

<<<<<<< HEAD
namespace spantree {
namespace {

constexpr Duration kStoredResolution = std::chrono::milliseconds(500);

void EncodeOutage(Address service, Duration duration, wire::OutageNotice::Outage& outage) {
  outage.set_node(service.node);
  outage.set_service(static_cast<uint32_t>(service.service));
  outage.set_duration_us(duration.count());
}

Address DecodeService(const wire::OutageNotice::Outage& outage) {
  return {outage.node(), static_cast<ServiceKind>(outage.service())};
}

}  // namespace

Duration OutageTable::GetDuration(Address service) const {
  const auto entry = outages_.find(service);
  return entry == outages_.end() ? Duration(0) : entry->second;
}

std::optional<wire::Message> OutageTable::PublishOutages(uint64_t term, Outages outages,
                                                         std::set<Address> full_services,
                                                         bool is_notice_required) {
  const bool was_empty = IsEmpty();
  outages_ = std::move(outages);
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
  return message;
}

void OutageTable::HandleNotice(const wire::OutageNotice& notice) {
  *this = {};
  for (const wire::OutageNotice::Outage& outage : notice.outages()) {
    outages_[DecodeService(outage)] = Duration(outage.duration_us());
  }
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
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
=======
#include "cluster/member/member.h"
#include "raft/members.h"

namespace spantree {
namespace {

constexpr uint64_t kUnconfirmedUpdateCount = 2;
// It exceeds the age of a report.
constexpr Duration kMinSampleInterval = std::chrono::seconds(2);
constexpr Duration kMinCatchUpTimeout = std::chrono::seconds(10);
// A tenth of the usual rate at which a loading replica fills its memory.
constexpr uint64_t kMinLoadBytesPerSecond = 16 << 20;
constexpr uint32_t kMaxDoublingCount = 4;

}  // namespace

void OutageTable::RecordLogProgress(Version epoch_version, uint64_t commit_index, TimePoint now) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + std::max(kMinSampleInterval, replacement_timeout_ / 4);
  progress_samples_ = {progress_samples_[1], {epoch_version, commit_index}};
}

wire::OutageList OutageTable::UpdateOutages(const ReportTable& reports, const LogStatus& log,
                                            TimePoint now) {
  sequence_ = std::exchange(term_, log.term) == log.term ? sequence_ + 1 : 1;
  const Duration elapsed = now - std::exchange(update_time_, now).value_or(now);
  Update update{reports, std::min(elapsed, 4 * GetReportInterval(reports.placement())),
                std::exchange(outages_, {})};
  for (const auto& [service, state] : reports.services()) {
    if (!reports.IsHealthy(service)) AddDownTime(update, service, now - state.healthy_time);
  }
  UpdateLogMembers(update, log);
  VisitReplicaSets(reports.placement(),
                   std::bind_front(&OutageTable::UpdateReplicaSet, this, std::ref(update)));
  UpdateBackoffs(update);

  wire::OutageList list;
  list.set_term(term_);
  list.set_sequence(sequence_);
  for (const auto& [key, outage] : outages_) {
    wire::OutageList::Outage& encoded = *list.add_outages();
    encoded.set_node(key.first.node);
    encoded.set_service(static_cast<uint32_t>(key.first.service));
    if (key.second) encoded.set_slot(key.second->value);
    encoded.set_duration_us(outage.duration.count());
    encoded.set_retry_count(outage.retry_count);
    encoded.set_is_timed_out(outage.is_timed_out);
  }
  return list;
}

bool OutageTable::AdoptOutages(const wire::OutageList& list, TimePoint now) {
  if (std::pair(list.term(), list.sequence()) <= std::pair(term_, sequence_)) return false;
  term_ = list.term();
  sequence_ = list.sequence();
  update_time_ = now;
  outages_.clear();
  for (const wire::OutageList::Outage& encoded : list.outages()) {
    const Key key({encoded.node(), static_cast<ServiceKind>(encoded.service())},
                  encoded.has_slot() ? std::optional(Slot(encoded.slot())) : std::nullopt);
    outages_[key] = {Duration(encoded.duration_us()), encoded.retry_count(),
                     encoded.is_timed_out()};
  }
  return true;
}

void OutageTable::AddDownTime(Update& update, Address service, Duration min_duration) {
  const Key key(service, std::nullopt);
  const auto previous = update.previous_outages.extract(key);
  outages_[key].duration = previous ? previous.mapped().duration + update.elapsed : min_duration;
}

// The duration survives a restart of the node, so a replica that crashes in every load fails too.
void OutageTable::AddTimeBehind(Update& update, const Key& key, bool counts, Duration timeout) {
  Outage& outage = outages_[key] = update.previous_outages[key];
  outage.duration =
      std::max(outage.duration, Duration(0)) + (counts ? update.elapsed : Duration(0));
  outage.is_timed_out = outage.duration > timeout;
}

void OutageTable::UpdateLogMembers(Update& update, const LogStatus& log) {
  const wire::Placement& placement = update.reports.placement();
  for (const NodeId node : FindNodes(placement, &NodeRoles::log)) {
    const Key key({node, ServiceKind::kLog}, Slot());
    const bool is_active = std::ranges::count(log.active_members, node) > 0;
    const bool is_up = is_active || update.reports.IsHealthy({node, ServiceKind::kGateway});
    if (!is_up) AddDownTime(update, key.first, {});
    const auto match = log.match_indexes.find(node);
    if ((!is_active && IsVoter(placement.log_members(), node)) ||
        (match != log.match_indexes.end() && match->second < progress_samples_[0].commit_index)) {
      AddTimeBehind(update, key, is_up,
                    GetCatchUpTimeout(log.disk_bytes, update.previous_outages[key].retry_count));
    }
    update.previous_outages.erase(key);
  }
}

void OutageTable::UpdateReplicaSet(Update& update, const wire::ReplicaSet& replicas,
                                   ServiceKind service, Slot slot) {
  const auto is_caught_up = [&](NodeId node) {
    return IsCaughtUp(update.reports, {node, service}, slot);
  };
  const auto source = std::ranges::find_if(replicas.nodes(), is_caught_up);
  const bool has_source = source != replicas.nodes().end();
  for (const NodeId node : replicas.nodes()) {
    const Key key({node, service}, slot);
    if (!has_source) {
      AddTimeBehind(update, key, /*counts=*/false, Duration::max());
    } else if (!is_caught_up(node)) {
      // Each attempt holds the log back, so it gets longer only if the set has no substitute.
      const bool has_substitute = replicas.nodes_size() > replicas.home_nodes_size();
      AddTimeBehind(
          update, key, update.reports.IsHealthy(key.first),
          GetCatchUpTimeout(update.reports.FindReport({*source, service}, slot)->memory_bytes(),
                            has_substitute ? 0 : update.previous_outages[key].retry_count));
    }
    update.previous_outages.erase(key);
  }
}

// The previous outages that remain have ended, or belong to replicas that are no longer assigned.
void OutageTable::UpdateBackoffs(Update& update) {
  for (auto [key, outage] : update.previous_outages) {
    if (outage.is_timed_out)
      outage = {-GetCatchUpTimeout(0, outage.retry_count), outage.retry_count + 1};
    if (outage.retry_count == 0 || !FindNode(update.reports.placement(), key.first.node)) continue;
    outages_[key] = {std::min(outage.duration + update.elapsed, Duration(0)), outage.retry_count};
  }
}

bool OutageTable::IsCaughtUp(const ReportTable& reports, Address service, Slot slot) const {
  const wire::ReplicaReport* report = reports.FindReport(service, slot);
  return reports.IsServing(service, slot) && !report->is_checkpoint_overdue() &&
         Version(report->version()) >= progress_samples_[0].epoch_version;
}

Duration OutageTable::GetCatchUpTimeout(uint64_t replica_bytes, uint32_t retry_count) const {
  const Duration first_timeout = std::max(kMinCatchUpTimeout, 2 * replacement_timeout_) +
                                 std::chrono::seconds(replica_bytes / kMinLoadBytesPerSecond);
  return first_timeout * (1 << std::min(retry_count, kMaxDoublingCount));
}

const OutageTable::Outage* OutageTable::FindConfirmedOutage(const Key& key) const {
  const auto entry = outages_.find(key);
  if (entry == outages_.end()) return nullptr;
  // No report ends a backoff.
  return sequence_ > kUnconfirmedUpdateCount || entry->second.duration < Duration(0)
             ? &entry->second
             : nullptr;
}

Duration OutageTable::GetDownTime(Address service) const {
  const Outage* outage = FindConfirmedOutage({service, std::nullopt});
  return outage != nullptr ? outage->duration : Duration(0);
}

bool OutageTable::IsReplicaFailed(Address service, Slot slot) const {
  const Outage* outage = FindConfirmedOutage({service, slot});
  return outage != nullptr && (outage->is_timed_out || outage->duration < Duration(0));
}

bool OutageTable::HasLogOutage() const {
  return std::ranges::any_of(outages_, [](const auto& entry) {
    const auto& [key, outage] = entry;
    return key.first.service == ServiceKind::kLog && (!key.second || outage.duration > Duration(0));
  });
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

}  // namespace spantree
