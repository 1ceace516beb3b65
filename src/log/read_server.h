// Serves committed records from one replica, as long polls.
#pragma once

#include <map>

#include "io/lifetime.h"
#include "io/rpc.h"
#include "log/log_state.h"
#include "log/payload_distributor.h"
#include "log/slot_partition_cache.h"
#include "raft/raft.h"

namespace spantree {

// How long a read waits for a record.
inline constexpr Duration kReadPollTimeout = std::chrono::milliseconds(50);

// The leader of raft.term(), if it is known.
wire::LeaderHint MakeLeaderHint(const Raft& raft);

class ReadServer {
 public:
  // Passes the entries with their payloads to the callback, or none if they have been compacted.
  // It passes an error if a record is corrupt.
  using PayloadLoader = std::function<void(std::vector<Entry>, Callback<std::vector<Entry>>)>;

  ReadServer(Rpc& rpc, const Raft& raft, const LogState& committed, PayloadDistributor& distributor,
             size_t max_cache_bytes, PayloadLoader load_payloads)
      : rpc_(rpc),
        raft_(raft),
        committed_(committed),
        distributor_(distributor),
        load_payloads_(std::move(load_payloads)),
        partitions_(max_cache_bytes) {}

  void HandleRead(const Caller& caller, const wire::LogReadRequest& request);
  // Call it when the committed state has advanced.
  void ResumeReads();

 private:
  struct Read {
    Caller caller;
    wire::LogReadRequest request;
    bool has_waited = false;
  };

  // Returns false if there is no record for `read` yet.
  bool TryAnswer(const Read& read);
  std::optional<Error> CheckRange(const wire::LogReadRequest& request) const;
  std::vector<Entry> SelectEntries(const wire::LogReadRequest& request) const;
  bool MayKnowPayloadByNow(const Read& read, const Entry& entry) const;
  void LoadAndSendEntries(const Read& read, std::vector<Entry> entries);
  void RecordLaggingReader(const Read& read, Version version);
  void SendEntries(const Read& read, const std::vector<Entry>& entries);

  Rpc& rpc_;
  const Raft& raft_;
  const LogState& committed_;
  PayloadDistributor& distributor_;
  const PayloadLoader load_payloads_;
  SlotPartitionCache partitions_;
  std::map<uint64_t, Read> waiting_reads_;
  uint64_t last_read_id_ = 0;
  size_t load_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
