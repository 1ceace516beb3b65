<<<<<<< HEAD
// What a log leader must know from its predecessor before it has any reports: how long each failed
// service has been failing, and whose memory is full. It would otherwise start the replacement
// timeout again, and accept puts.
//
// Durations need no common clock, and the time without a leader does not count. Each member also
// stores the table. A stale one at worst replaces a service early that is down at the election.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "io/runtime.h"

namespace spantree {

class OutageTable {
 public:
  using Outages = std::map<Address, Duration>;

  // Zero for a service without an outage.
  Duration GetDuration(Address service) const;
  const std::set<Address>& full_services() const { return full_services_; }
  // On the leader of `term`. Returns the notice for the other log members, unless the table was and
  // remains empty and `is_notice_required` is false.
  std::optional<wire::Message> PublishOutages(uint64_t term, Outages outages,
                                              std::set<Address> full_services,
                                              bool is_notice_required);
  void HandleNotice(const wire::OutageNotice& notice);

  // The result changes rarely: durations are rounded down, and limited to just above `timeout`.
  wire::OutageNotice MakeStoredNotice(Duration timeout) const;

 private:
  bool IsEmpty() const { return outages_.empty() && full_services_.empty(); }

  Outages outages_;
  std::set<Address> full_services_;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
=======
// For how long each service has been down, and each replica behind.
//
// The log leader updates the table once per report interval and sends it to the other members, so
// its successor continues every duration. Time without a leader does not count.
//
// A replica is *behind* while its service is up, but it does not serve, lags or cannot finish its
// checkpoint. That counts only while another replica of its set is not behind: otherwise the cause
// is not its node, and a substitute would have no source.
#pragma once

#include <array>

#include "cluster/control/report_table.h"
#include "log/log_service.h"

namespace spantree {

class OutageTable {
 public:
  explicit OutageTable(Duration replacement_timeout) : replacement_timeout_(replacement_timeout) {}

  // Call it once per report interval on every member.
  void RecordLogProgress(Version epoch_version, uint64_t commit_index, TimePoint now);
  // Call it once per report interval on the leader. Returns the message for the other members.
  wire::OutageList UpdateOutages(const ReportTable& reports, const LogStatus& log, TimePoint now);
  // Returns false if `list` is outdated.
  bool AdoptOutages(const wire::OutageList& list, TimePoint now);

  // 0 during the first intervals of a term, in which a recovered service may not have reported yet.
  Duration GetDownTime(Address service) const;
  bool IsServiceFailed(Address service) const {
    return GetDownTime(service) > replacement_timeout_;
  }
  // True after the catch-up timeout, and for a backoff after the replica has then been dropped. The
  // slot of a forest or log replica is Slot().
  bool IsReplicaFailed(Address service, Slot slot) const;
  bool HasLogOutage() const;

 private:
  using Key = std::pair<Address, std::optional<Slot>>;  // Without a slot for a service.
  struct Outage {
    Duration duration{};  // Negative during the backoff.
    uint32_t retry_count = 0;
    bool is_timed_out = false;
  };
  using Outages = std::map<Key, Outage>;
  struct LogProgress {
    Version epoch_version;
    uint64_t commit_index = 0;
  };
  // One call of UpdateOutages, which moves the outages that continue into `outages_`.
  struct Update {
    const ReportTable& reports;
    Duration elapsed;
    Outages previous_outages;
  };

  void AddDownTime(Update& update, Address service, Duration min_duration);
  void AddTimeBehind(Update& update, const Key& key, bool counts, Duration timeout);
  void UpdateLogMembers(Update& update, const LogStatus& log);
  void UpdateReplicaSet(Update& update, const wire::ReplicaSet& replicas, ServiceKind service,
                        Slot slot);
  void UpdateBackoffs(Update& update);
  bool IsCaughtUp(const ReportTable& reports, Address service, Slot slot) const;
  Duration GetCatchUpTimeout(uint64_t replica_bytes, uint32_t retry_count) const;
  // Null if there is none, and during the first intervals of a term.
  const Outage* FindConfirmedOutage(const Key& key) const;

  const Duration replacement_timeout_;
  Outages outages_;
  uint64_t term_ = 0;
  uint64_t sequence_ = 0;
  std::optional<TimePoint> update_time_;
  // A replica lags if it has not reached the older sample, which is the first.
  std::array<LogProgress, 2> progress_samples_;
  TimePoint next_sample_time_ = TimePoint::min();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
};

}  // namespace spantree
