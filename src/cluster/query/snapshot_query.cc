#include "cluster/query/snapshot_query.h"

namespace spantree {

std::string CombineOutputs(const SlotFunction& function, std::string_view shared_input,
                           std::vector<std::string> outputs) {
  if (outputs.size() == 1) return std::move(outputs.front());
  if (function.combine != nullptr) return function.combine(shared_input, outputs);
  std::string combined;
  for (const std::string& output : outputs) combined += output;
  return combined;
}

SlotTask SnapshotContext::CreateTaskForAllSlots(const SlotFunction& function,
                                                std::string shared_input) const {
  SlotTask task{&function, std::move(shared_input)};
  for (const Slot slot : slots) task.inputs.try_emplace(slot);
  return task;
}

}  // namespace spantree
