#include "cluster/reads/no_op_versions.h"

#include <algorithm>

namespace spantree {

NoOpVersions FindNoOpVersions(const wire::SlotQueryResult& result, const EpochHistory& history,
                              Version last_version) {
  NoOpVersions no_ops{history.first_version() + 1};
  Version from_version = last_version;
  for (const wire::SlotQueryResult::Slot& slot : result.slots()) {
    no_ops.first_version = std::max(no_ops.first_version, Version(slot.first_version()));
    if (last_version <= history.first_version()) continue;
    for (const wire::NoOpBatch& batch : slot.no_ops()) {
      if (Version(batch.from_version()) >= history.first_version()) {
        from_version = std::min(from_version, Version(batch.from_version()));
      } else if (Version(batch.version()) > history.last_version()) {
        return {Version(batch.version() + 1), {}, /*is_history_behind=*/true};
      } else if (Version(batch.version()) > history.first_version()) {
        from_version = std::min(from_version, history.first_version());
        last_version = std::max(last_version, Version(batch.version()));
      }
    }
  }
  if (from_version == last_version) return no_ops;

  std::vector<std::vector<Version>> versions_by_slot(result.slots_size());
  const Version end_version = history.FindBoundary(from_version, last_version - from_version);
  Version version = from_version;
  for (const Update& update : history.GetUpdates(from_version, end_version)) {
    version = version + 1;
    versions_by_slot[GetSlot(update.link.id, versions_by_slot.size())].push_back(version);
  }
  for (const wire::SlotQueryResult::Slot& slot : result.slots()) {
    const std::vector<Version>& versions = versions_by_slot[slot.slot()];
    for (const wire::NoOpBatch& batch : slot.no_ops()) {
      const std::span batch_versions(
          std::ranges::upper_bound(versions, Version(batch.from_version())),
          std::ranges::upper_bound(versions, Version(batch.version())));
      // The indexes of a batch that starts before the history are counted from its end.
      const uint64_t first_index = Version(batch.from_version()) < from_version
                                       ? batch.update_count() - batch_versions.size()
                                       : 0;
      for (const uint32_t index : batch.indexes()) {
        if (index >= first_index && index - first_index < batch_versions.size()) {
          no_ops.versions.push_back(batch_versions[index - first_index]);
        }
      }
    }
  }
  std::ranges::sort(no_ops.versions);
  return no_ops;
}

}  // namespace spantree
