// Collects one slot's puts while a bulk run is being stored. They are only a cache of the log, from
// which the slot's loader takes them after the run's epoch has committed.
#pragma once

#include <deque>

#include "cluster/slot/cell_selector.h"
#include "graph/large_array.h"

namespace spantree {

class SlotStager {
 public:
  SlotStager(Member& member, CellSelector& cells, Slot slot)
      : member_(member), cells_(cells), slot_(slot) {}

  // Absent unless a run is being staged.
  std::optional<Version> base_version() const { return base_version_; }
  Version version() const { return version_; }
  uint64_t EstimatePutCount() const;

  // Stages the run after `base_version`, which reaches at least `version`, unless a later run is
  // being staged.
  void StageRun(Version base_version, Version version);
  // Stops and frees everything if the run starts before `version`. Returns true if it does.
  bool DropRunBefore(Version version);

  // Moves the next updates within (after_version, through_version] to `output`, and returns the
  // version at which they end: `after_version` if none are staged from there on.
  Version TakeUpdates(Version after_version, Version through_version, std::vector<Update>& output);
  // The version after which the remaining updates start, if that is above `version`.
  std::optional<Version> FindGapEnd(Version version) const;

 private:
  // The updates (from_version, version]. A large array's pages are reused by the link store.
  struct Block {
    Version from_version;
    Version version;
    LargeArray<char> bytes;
    size_t byte_count = 0;
  };

  void ReadFromCell();
  void ReadFromLog();
  void ScheduleRead();
  void AddUpdates(Version version, std::string_view encoded_updates);

  Member& member_;
  CellSelector& cells_;
  const Slot slot_;
  std::optional<Version> base_version_;
  Version version_;
  Version run_version_;  // The highest that a forest replica has named.
  std::deque<Block> blocks_;
  Lifetime lifetime_;
};

}  // namespace spantree
