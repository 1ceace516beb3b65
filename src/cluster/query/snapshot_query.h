// A query that needs the slots (docs/architecture.md). It alternates between steps on a forest
// replica, the origin, and tasks that run a function on snapshots of the slots. The origin's view
// and all snapshots are at one committed epoch. Steps and functions run on lanes of the query
// service, unless they are small.
#pragma once

#include <map>

#include "cluster/epoch/committed_epochs.h"
#include "cluster/slot/slot_snapshot.h"
#include "forest/forest_view.h"
#include "graph/analysis.h"
#include "graph/check.h"
#include "graph/slot.h"
#include "io/result.h"

namespace spantree {

// Register each one in slot_functions.cc.
struct SlotFunction {
  std::string (*run)(SlotSnapshot& snapshot, std::string_view shared_input, std::string_view input,
                     Runtime& runtime);  // Only for RecordComputation.
  // Merges outputs of `run` or of itself, in any order. A slot's output may
  // be repeated, so a link may occur more than once. Null stands for concatenation.
  std::string (*combine)(std::string_view shared_input,
                         std::span<const std::string> outputs) = nullptr;
  bool needs_labels = false;       // `run` uses SlotSnapshot::store.
  bool uses_all_replicas = false;  // Not only one per slot.
  Lane lane = Lane::kSlotTask;     // Short functions use kQuery, to overtake the searches.
  // The memory that `run` and `combine` take, unless it is small.
  uint64_t (*estimate_run_bytes)(SlotSnapshot& snapshot, std::string_view shared_input,
                                 std::string_view input) = nullptr;
  uint64_t (*estimate_combine_bytes)(std::string_view shared_input,
                                     uint64_t output_bytes) = nullptr;
};

// The form of a function in a message.
uint32_t GetSlotFunctionIndex(const SlotFunction& function);
const SlotFunction& GetSlotFunction(uint32_t index);
// Applies function.combine.
std::string CombineOutputs(const SlotFunction& function, std::string_view shared_input,
                           std::vector<std::string> outputs);

struct SlotTask {
  const SlotFunction* function = nullptr;
  std::string shared_input;
  std::map<Slot, std::string> inputs;  // The function runs on exactly these slots.
};

struct SnapshotContext {
  std::shared_ptr<const ForestView> view;  // Its path index is built.
  std::shared_ptr<const CommittedEpochs> epochs;
  std::vector<Slot> slots;  // All, by index.

  Slot GetSlot(LinkId link_id) const { return slots[GetSlotIndex(link_id, slots.size())]; }
  // A task with an empty input for each of `slots`.
  SlotTask CreateTaskForAllSlots(const SlotFunction& function, std::string shared_input) const;
};

// Both steps return the next task, or nullopt once the query has its result.
class SnapshotSteps {
 public:
  virtual ~SnapshotSteps() = default;

  // The first step. It is called again, with a later view, if a snapshot turns out to be ahead of
  // context.view or is lost; it must then discard the state of the earlier steps.
  virtual std::optional<SlotTask> StartQuery(const SnapshotContext& context) = 0;
  // `output` combines the outputs of the last task.
  virtual std::optional<SlotTask> ContinueQuery(const SnapshotContext& context,
                                                std::string_view output) = 0;
  // If true, labelled snapshots of all slots are taken before StartQuery, which then runs only once
  // unless a replica fails. Otherwise they are taken when a task needs them.
  virtual bool PinsSlotsFirst() const { return false; }
  // If true, the steps, the results and each task without labels take only microseconds.
  // Such a task must have an input for each of its slots.
  virtual bool IsSmall() const { return false; }
  // Replaces IsSmall for the call of ContinueQuery that gets these outputs of the slots.
  virtual bool IsContinuationSmall(std::span<const std::string> /*outputs*/) const {
    return IsSmall();
  }
};

// The steps that answer the request from which it was created.
class SnapshotQuery : public SnapshotSteps {
 public:
  // Returns true if the query will also answer `request`, which is of the same type.
  virtual bool AddRequest(const AnalysisQuery& /*request*/) { return false; }
  // The answer to one of its requests. It runs where the steps do.
  virtual Result<AnalysisResult> GetResult(const AnalysisQuery& request) = 0;
};

template <class Message>
Message ParseMessage(std::string_view bytes) {
  Message message;
  const bool is_valid = message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  SPANTREE_CHECK(is_valid, "malformed {} of byte_count={}", message.GetTypeName(), bytes.size());
  return message;
}

}  // namespace spantree
