// Lets the watches of a node share tree changes: concurrent reads from one version make one call
// to the Api, and a change is in memory once, for as long as any watch sends it.
//
// It never answers without the Api, so it cannot return a change that the cluster has discarded.
// It belongs to the Api's thread; a SharedChange may be released on any thread.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "cluster/gateway/api.h"

namespace spantree {

using SharedChange = std::shared_ptr<const TreeChange>;
using SharedChanges = std::vector<SharedChange>;

class ChangeCache : public std::enable_shared_from_this<ChangeCache> {
 public:
  explicit ChangeCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Like Api::ReadChanges, but OVERLOADED while the changes in use have max_bytes or more.
  void ReadChanges(Api* api, Version from_version, Callback<SharedChanges> callback);
  // Thread-safe.
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  std::optional<Error> CheckCapacity() const;
  Result<SharedChanges> ShareChanges(Result<std::vector<TreeChange>> changes);
  SharedChange ShareChange(TreeChange change);

  const size_t max_bytes_;
  std::atomic<uint64_t> byte_count_ = 0;
  std::map<Version, std::vector<Callback<SharedChanges>>> pending_reads_;  // By from_version.
  std::map<Version, std::weak_ptr<const TreeChange>> changes_;             // By version.
  size_t next_cleanup_size_ = 0;
};

}  // namespace spantree
