#include "cluster/epoch/committed_epochs.h"

#include <algorithm>

namespace spantree {

void CommittedEpochs::AddEpoch(std::shared_ptr<const CommittedEpoch> epoch) {
  const std::scoped_lock lock(mutex_);
  epochs_.push_back(std::move(epoch));
  DropHiddenEpochs();
}

void CommittedEpochs::DropEpochsBefore(Version version) {
  const std::scoped_lock lock(mutex_);
  first_version_ = std::max(first_version_, version);
  DropHiddenEpochs();
}

void CommittedEpochs::DropHiddenEpochs() {
  while (!epochs_.empty() && Version(epochs_.front()->change.from_version()) < first_version_) {
    first_version_ = std::max(first_version_, epochs_.front()->GetVersion());
    epochs_.pop_front();
  }
}

Version CommittedEpochs::GetFirstVersion() const {
  const std::scoped_lock lock(mutex_);
  return first_version_;
}

EpochRange CommittedEpochs::GetRange(Version from_version, Version version,
                                     uint64_t max_change_bytes) const {
  const std::scoped_lock lock(mutex_);
  EpochRange range{first_version_};
  for (auto epoch =
           std::ranges::upper_bound(epochs_, from_version, {}, &CommittedEpoch::GetVersion);
       epoch != epochs_.end() && Version((*epoch)->change.from_version()) < version &&
       range.change_bytes < max_change_bytes;
       ++epoch) {
    range.epochs.push_back(*epoch);
    range.change_bytes += CountChangeBytes((*epoch)->change);
  }
  return range;
}

}  // namespace spantree
