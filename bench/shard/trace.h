// The inputs that link stores receive from a real forest while a workload runs.
#pragma once

#include <memory>

#include "forest/forest_view.h"
#include "shard/link_store.h"
#include "workload/workload.h"

namespace spantree {

// The arguments of one LinkStore::ApplyUpdates call.
struct LabelledUpdates {
  std::vector<Update> updates;
  std::vector<TourPosition> labels;
};

struct TracedEpoch {
  Fragments fragments;
  Splice splice;
  std::vector<LabelledUpdates> slots;
  std::vector<uint64_t> certificate_hashes;  // By slot. Every replay must reproduce them.
};

// `structure` is a LinkStore or a Forest.
void FinishCompactions(auto& structure) {
  while (const auto job = structure.StartCompaction()) {
    job->run();
    job->finish();
  }
}

uint64_t HashCertificate(std::span<const CrossingLink> certificate);

// The inputs of the first slots, which one node would hold.
struct Trace {
  std::vector<std::vector<LabelledUpdates>> initial_blocks;  // By slot, as in a checkpoint.
  std::vector<TracedEpoch> epochs;
};

struct TraceOptions {
  workload::WorkloadOptions workload;
  uint32_t slot_count = 16;
  uint32_t traced_slot_count = 3;
  // The share of the other slots' non-tree links that is loaded. A lower one saves memory.
  uint32_t untraced_link_percent = 100;
  size_t epoch_count = 3000;
  size_t updates_per_epoch = 500;
  size_t burst_updates_per_epoch = 0;
};

// The inputs for deleting single tree links from the initial graph. Only slot 0 is traced.
struct SingleCutTrace {
  std::vector<LabelledUpdates> initial_blocks;
  std::vector<TracedEpoch> attempts;  // Without splices: none is committed.
};

// Takes the first options.epoch_count deletes of initial tree links from the workload's stream.
SingleCutTrace RecordSingleCuts(const TraceOptions& options);

// Runs the epoch algorithm on all slots.
Trace RecordTrace(const TraceOptions& options);

}  // namespace spantree
