// Collects one slot's puts while a bulk run is being stored. They are only a cache of the log, from
// which the slot's loader takes them after the run's epoch has committed.
#pragma once

#include "cluster/slot/cell_selector.h"
#include "shard/segment_builder.h"

namespace spantree {

class SlotStager {
 public:
  SlotStager(ServiceContext& service, CellSelector& cells, Slot slot)
      : service_(service), cells_(cells), slot_(slot) {}

  // Absent unless it has a run.
  std::optional<Version> base_version() const { return base_version_; }
  // The puts through this version are staged, or have been taken.
  Version version() const { return version_; }
  uint64_t GetPutCount() const;

  // Stages the run after `base_version`, which reaches at least `version`, unless it has a later
  // run. `is_at_base` tells whether the replica has its links at `base_version`.
  void StageRun(Version base_version, Version version, bool is_at_base);
  // Stops and frees everything if the run starts before `version`.
  void DropRunBefore(Version version);

  // The run has ended at or before the committed `version`, but its last announcement may have been
  // lost. Stages all puts up to there, or to another update. Returns true once that is done.
  bool CompleteRun(Version version);
  // Stops, and moves the blocks that end at or below `version` to `output`. Returns the version at
  // which they end.
  Version TakePuts(Version version, std::vector<LinkBlock>& output);

 private:
  // A block's pages are reused by the link store.
  struct Block {
    Version version;
    LinkBlock puts;
  };

  void ReadFromCell();
  void ReadFromLog();
  void ScheduleRead();
  void StopReading();
  void AddUpdates(Version version, std::string_view encoded_updates);

  ServiceContext& service_;
  CellSelector& cells_;
  const Slot slot_;
  std::optional<Version> base_version_;
  bool is_at_base_ = false;
  bool is_reading_ = false;
  Version version_;
  Version run_version_;  // The highest that is to be staged.
  std::vector<Block> blocks_;
  Lifetime lifetime_;
};

}  // namespace spantree
