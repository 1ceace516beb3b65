#include "http/change_cache.h"

namespace spantree {

void ChangeCache::ReadChanges(Api* api, Version from_version, Callback<SharedChanges> callback) {
  // Otherwise each retry of a refused watch would make the forest replica copy its changes.
  if (const auto error = CheckCapacity()) return callback(*error);
  std::vector<Callback<SharedChanges>>& callbacks = pending_reads_[from_version];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  api->ReadChanges(from_version, [self = shared_from_this(),
                                  from_version](Result<std::vector<TreeChange>> changes) {
    const Result<SharedChanges> shared_changes = self->ShareChanges(std::move(changes));
    const auto entry = self->pending_reads_.extract(from_version);
    for (const Callback<SharedChanges>& pending : entry.mapped()) pending(shared_changes);
  });
}

std::optional<Error> ChangeCache::CheckCapacity() const {
  if (byte_count_ < max_bytes_) return std::nullopt;
  return Error{
      wire::OVERLOADED,
      fmt::format("the node allows a maximum of {} bytes of changes that watches are sending",
                  max_bytes_)};
}

Result<SharedChanges> ChangeCache::ShareChanges(Result<std::vector<TreeChange>> changes) {
  if (!changes) return changes.error();
  if (const auto error = CheckCapacity()) return *error;
  if (changes_.size() > next_cleanup_size_) {
    std::erase_if(changes_, [](const auto& entry) { return entry.second.expired(); });
    next_cleanup_size_ = 2 * changes_.size();
  }
  SharedChanges shared_changes;
  for (TreeChange& change : *changes) shared_changes.push_back(ShareChange(std::move(change)));
  return shared_changes;
}

SharedChange ChangeCache::ShareChange(TreeChange change) {
  std::weak_ptr<const TreeChange>& entry = changes_[change.version];
  if (SharedChange shared = entry.lock(); shared && *shared == change) return shared;
  const size_t byte_count =
      2 * sizeof(change) + (change.removed.size() + change.added.size()) * sizeof(Link);
  byte_count_ += byte_count;
  SharedChange shared(new TreeChange(std::move(change)),
                      [self = weak_from_this(), byte_count](const TreeChange* released) {
                        delete released;
                        if (const auto cache = self.lock()) cache->byte_count_ -= byte_count;
                      });
  entry = shared;
  return shared;
}

}  // namespace spantree
