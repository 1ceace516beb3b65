#include "services.h"

#include <fmt/format.h>

#include "io/struct_codec.h"
#include "log/log_service.h"
#include "log/packed_updates.h"
#include "log/recovery_authority.h"
#include "log/witness.h"
#include "storage_group.h"

namespace spantree::log_benchmark {
namespace {

class MemberService : public Service, RecoveryAuthority {
 public:
  MemberService(Runtime& runtime, const Config& config)
      : rpc_(runtime),
        log_(rpc_, monitor_, witness_, *this, MakeFoundingMembers(config.ListMembers()), {},
             {.burst_backlog_updates = UINT32_MAX,
              .max_backlog_updates = UINT32_MAX,
              .acknowledges_before_epoch = true,
              .relay = config.relay}) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc_.HandleReply(message)) return;
    log_.HandleMessage({sender, message.request_id()}, std::move(*message.mutable_log()));
  }
  std::optional<std::string> FindObstacle(const RecoveryAttempt& /*attempt*/) override {
    return std::nullopt;
  }
  wire::LogMembers GetKnownMembers() const override { return {}; }
  std::string DescribeNodes(std::span<const NodeId> nodes) const override {
    return fmt::to_string(fmt::join(nodes, ","));
  }

 private:
  Rpc rpc_;
  FailureMonitor monitor_{rpc_.runtime().GetAddress().node, {}};  // Idle, so it knows no node.
  Witness witness_{{}, /*is_confirmed=*/true};
  LogService log_;
};

// By itself it only relays chunks.
class ClientService : public Service {
 public:
  ClientService(Runtime& service_runtime, const Config& run_config)
      : config(run_config),
        runtime(service_runtime),
        rpc(runtime),
        client(rpc, monitor, MakeFoundingMembers(config.ListMembers()), config.relay),
        storage_exchange(rpc, monitor, config.relay) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc.HandleReply(message)) return;
    const Caller caller{sender, message.request_id()};
    if (config.storage_group_count == 0 ||
        !storage_exchange.HandleMessage(caller, *message.mutable_log())) {
      client.HandleMessage(caller, *message.mutable_log());
    }
  }

 protected:
  const Config& config;
  Runtime& runtime;
  Rpc rpc;
  FailureMonitor monitor{rpc.runtime().GetAddress().node, {}};  // Idle, so it knows no node.
  LogClient client;
  PayloadExchange storage_exchange;
};

// Reads the whole log, and tells the writers each version that it reaches.
class ReaderService : public ClientService {
 public:
  ReaderService(Runtime& service_runtime, const Config& run_config)
      : ClientService(service_runtime, run_config) {
    runtime.Schedule(kStartDelay * 2 / 3, [this] { ReadRecords(Version(0)); });
  }

 private:
  void ReadRecords(Version version) {
    client.Read({.after_version = version, .subscription = SubscriptionKind::kIdle},
                [=, this](const Result<ReadResult>& result) {
                  if (!result || result->updates.empty()) return ReadRecords(version);
                  const Version last_version = result->updates.back().version;
                  if (config.storage_group_count == 0) return ReportVersion(last_version);
                  LoadPayloads(storage_exchange, result->updates, [=, this](bool is_complete) {
                    ReportVersion(is_complete ? last_version : version);
                  });
                });
  }

  void ReportVersion(Version version) {
    ReadRecords(version);
    wire::Message message;
    message.mutable_log()->mutable_bounds()->set_last_version(version.value);
    for (const NodeId writer : config.ListWriters()) {
      runtime.Send({writer, ServiceKind::kGateway}, message);
    }
  }
};

std::string FormatQuantiles(std::vector<Duration> durations) {
  if (durations.empty()) return "none";
  std::ranges::sort(durations);
  const auto get_milliseconds = [&](size_t percent) {
    return static_cast<double>(durations[(durations.size() - 1) * percent / 100].count()) / 1000;
  };
  return fmt::format("{:.1f}/{:.1f}/{:.1f}", get_milliseconds(50), get_milliseconds(99),
                     get_milliseconds(100));
}

class WriterService : public ClientService {
 public:
  WriterService(Runtime& service_runtime, const Config& run_config)
      : ClientService(service_runtime, run_config),
        end_time_(runtime.GetTime() + kStartDelay + std::chrono::milliseconds(config.duration_ms)) {
    for (; request_.update_count < config.request_update_count; ++request_.update_count) {
      const Link link{LinkId(runtime.GetRandom()), SiteId(runtime.GetRandom()),
                      SiteId(runtime.GetRandom()),
                      Cost::FromDecimal(static_cast<int64_t>(runtime.GetRandom() >> 40), -2)};
      AppendEncodedUpdate(
          config.sends_puts ? Update::MakePut(link) : Update::MakeReprice(link.id, link.cost),
          request_.encoded_updates);
    }
    runtime.Schedule(kStartDelay * 5 / 6, [this] { ReadBounds(); });
    runtime.Schedule(kStartDelay, [this] { SendRequests(runtime.GetTime()); });
    runtime.Schedule(end_time_ + kDrainDuration * 2 / 3 - runtime.GetTime(),
                     [this] { PrintResults(); });
  }

  void HandleMessage(Address sender, wire::Message message) override {
    if (sender.service != ServiceKind::kForest) {
      return ClientService::HandleMessage(sender, std::move(message));
    }
    read_times_[sender.node].try_emplace(Version(message.log().bounds().last_version()),
                                         runtime.GetTime());
  }

 private:
  // The requests of one interval.
  struct Batch {
    Version last_version;
    TimePoint acknowledgement_time;
  };

  void ReadBounds() {
    client.ReadBounds([this, start_time = runtime.GetTime()](const Result<LogBounds>&) {
      if (sent_count_ > 0) bounds_durations_.push_back(runtime.GetTime() - start_time);
      if (start_time < end_time_) {
        runtime.Schedule(std::chrono::milliseconds(20), [this] { ReadBounds(); });
      }
    });
  }

  void SendRequests(TimePoint time) {
    for (uint32_t index = 0;
         index < config.request_count && open_count_ < config.window_request_count; ++index) {
      ++open_count_;
      ++sent_count_;
      // The first link id makes each payload unique.
      request_.encoded_updates.replace(1, sizeof(uint64_t), GetStructBytes(runtime.GetRandom()));
      const auto write = std::bind_front(&WriterService::WriteToLog, this, time);
      if (config.storage_group_count == 0) {
        write(request_);
      } else {
        StorePayload(rpc, storage_exchange, config, sent_count_ % config.storage_group_count,
                     request_, write);
      }
    }
    const TimePoint next_time = time + Duration(config.interval_us);
    if (next_time >= end_time_) return;
    runtime.Schedule(std::max(next_time - runtime.GetTime(), Duration(0)),
                     [=, this] { SendRequests(next_time); });
  }

  void WriteToLog(TimePoint start_time, WriteRequest request) {
    client.Write(std::move(request), [=, this](const Result<VersionRange>& versions) {
      --open_count_;
      if (!versions) return;
      ++acknowledged_count_;
      Batch& batch = batches_[start_time];
      batch = {std::max(batch.last_version, versions->last), runtime.GetTime()};
      versions_.push_back(versions->last);
    });
  }

  // Returns when the last reader reached `version`.
  TimePoint FindReadTime(Version version) {
    TimePoint time = TimePoint::min();
    for (const NodeId reader : config.ListReaders()) {
      const auto entry = read_times_[reader].lower_bound(version);
      time = std::max(time, entry == read_times_[reader].end() ? runtime.GetTime() : entry->second);
    }
    return time;
  }

  void PrintResults() {
    std::vector<Duration> acknowledgement_durations;
    std::vector<Duration> read_durations;
    for (const auto& [start_time, batch] : batches_) {
      acknowledgement_durations.push_back(batch.acknowledgement_time - start_time);
      read_durations.push_back(FindReadTime(batch.last_version) - start_time);
    }
    const size_t read_count = std::ranges::count_if(
        versions_, [this](Version version) { return FindReadTime(version) <= end_time_; });
    fmt::print(
        "read_MB/s={} acknowledged={}/{} acknowledgement_ms={} read_ms={} read_index_ms={}\n",
        read_count * PackUpdates(request_.encoded_updates).size() / config.duration_ms / 1000,
        acknowledged_count_, sent_count_, FormatQuantiles(acknowledgement_durations),
        FormatQuantiles(read_durations), FormatQuantiles(bounds_durations_));
  }

  const TimePoint end_time_;
  WriteRequest request_;
  uint32_t open_count_ = 0;
  uint32_t sent_count_ = 0;
  uint32_t acknowledged_count_ = 0;
  std::map<TimePoint, Batch> batches_;  // By scheduled send time.
  std::vector<Version> versions_;       // The last of each acknowledged request.
  std::map<NodeId, std::map<Version, TimePoint>> read_times_;
  std::vector<Duration> bounds_durations_;
};

}  // namespace

std::unique_ptr<Service> CreateService(Runtime& runtime, const Config& config) {
  const auto [node, kind] = runtime.GetAddress();
  if (kind == ServiceKind::kShard) return CreateStorageService(runtime, config);
  if (kind == ServiceKind::kLog && node < config.member_count) {
    return std::make_unique<MemberService>(runtime, config);
  }
  if (kind == ServiceKind::kForest && std::ranges::binary_search(config.ListReaders(), node)) {
    return std::make_unique<ReaderService>(runtime, config);
  }
  if (kind == ServiceKind::kGateway && std::ranges::binary_search(config.ListWriters(), node)) {
    return std::make_unique<WriterService>(runtime, config);
  }
  return std::make_unique<ClientService>(runtime, config);
}

}  // namespace spantree::log_benchmark
