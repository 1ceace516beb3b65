// The acknowledged updates of all writers, with their versions. Takes 32 bytes per update,
// except for those of the initial graph. Only the methods that add updates may run concurrently.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <span>
#include <stdexcept>
#include <vector>

#include "graph/update.h"
#include "verify/initial_graph.h"

namespace spantree::verify {

// The service, or the record of its responses, contradicts the oracle.
class VerificationFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Dense indexes for site ids, in order of first appearance.
class SiteTable {
 public:
  void ReserveSites(size_t site_count);
  uint32_t InsertSite(SiteId id);
  std::optional<uint32_t> FindSite(SiteId id) const;
  SiteId GetSiteId(uint32_t index) const { return ids_[index]; }
  size_t size() const { return ids_.size(); }

 private:
  boost::unordered_flat_map<uint64_t, uint32_t, ClientIdHash> indexes_;
  std::vector<SiteId> ids_;
};

class History {
 public:
  // Adds the rows of `graph`, which has at least one, without storing them. The history is empty.
  void SetInitialGraph(std::shared_ptr<const InitialGraph> graph);
  // `updates` take consecutive versions from `first_version`. Calls may come in any order.
  void AddUpdates(Version first_version, std::span<const Update> updates);
  // The same for several requests, whose updates are concatenated. Calls with fewer than
  // kUpdatesPerBatch updates contend for locks.
  void AddRequests(std::span<const VersionRange> ranges, std::span<const Update> updates);
  static constexpr size_t kUpdatesPerBatch = 1 << 16;

  // Returns the last version. Throws VerificationFailure unless each version from 1 to the last
  // belongs to exactly one update.
  Version CheckVersions();

  uint64_t update_count() const { return update_count_; }
  // Some of the links that the updates name, present or not.
  std::vector<LinkId> SampleLinkIds() const;

 private:
  friend class Oracle;

  static constexpr size_t kBucketCount = 1024;

  struct Record {
    LinkId link_id;
    uint64_t version : 56;
    Operation operation : 8;
    Cost cost;
    uint32_t site_a;
    uint32_t site_b;
  };

  // In chunks, because a single growing vector would waste up to half of its memory.
  using Bucket = std::vector<std::vector<Record>>;

  struct Locks {
    std::shared_mutex sites;
    std::mutex ranges;  // Also guards update_count_.
    std::array<std::mutex, kBucketCount> buckets;
  };

  static size_t GetBucket(const Record& record) {
    return MixBits(record.link_id.value) % kBucketCount;
  }
  static void AppendRecord(const Record& record, Bucket& bucket);
  void InsertRecords(std::vector<Record>& records);
  uint64_t CountRecords() const;
  // Stores those rows of the initial graph that can be in a tree from `min_version` on.
  void StoreInitialRows(Version min_version, size_t thread_count);
  void AssignSites(std::span<const Update> updates, std::span<Record> records);

  std::shared_ptr<Locks> locks_ = std::make_shared<Locks>();  // Keeps a history copyable.
  // By link id, so that the buckets can be replayed independently.
  std::vector<Bucket> buckets_{kBucketCount};
  std::vector<VersionRange> ranges_;
  std::shared_ptr<const InitialGraph> initial_graph_;  // Null if all updates are in `buckets_`.
  SiteTable sites_;
  uint64_t update_count_ = 0;
};

}  // namespace spantree::verify
