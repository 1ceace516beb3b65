#include "log/timeline_state.h"

#include "log/log_header.h"

namespace spantree {

void AnnotateTimeline(const EntryHeader& base, wire::Timeline& timeline) {
  timeline.set_base_epoch(ToLogHeader(base).epoch.value);
  timeline.set_base_epoch_version(ToLogHeader(base).epoch_version.value);
}

bool ContainsState(const wire::History& history, const wire::History& origin, Epoch epoch,
                   Version version) {
  const uint64_t common = FindLastCommonTimeline(history, origin);
  return std::ranges::all_of(std::array{&history, &origin}, [&](const wire::History* each) {
    const wire::Timeline* next = FindNextTimeline(*each, common);
    return !next ||
           (epoch.value <= next->base_epoch() && version.value <= next->base_epoch_version());
  });
}

}  // namespace spantree
