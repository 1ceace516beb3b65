#include "forest/tour_partition.h"

#include "graph/parallel_algorithms.h"

namespace spantree {

StepFunction PartitionTour(std::span<const TreeLink> links) {
  using Step = StepFunction::Step;
  const auto tokens = GenerateValues(links.size(), [&](size_t index) {
    return std::ranges::minmax({links[index].tokens[0].value, links[index].tokens[1].value});
  });
  UninitializedVector<Step> steps(2 * links.size() + 1);
  Step* last_step = steps.data();
  *last_step = {0, 0};
  std::vector<Step> exits;  // Of the open fragments: the step that returns to the parent.
  for (uint32_t index = 0; index < links.size(); ++index) {
    for (; !exits.empty() && exits.back().start < tokens[index].min; exits.pop_back()) {
      *++last_step = exits.back();
    }
    exits.push_back({tokens[index].max, last_step->value});
    *++last_step = {tokens[index].min, index + 1};
  }
  std::ranges::reverse_copy(exits, last_step + 1);
  return StepFunction::AdoptSteps(std::move(steps));
}

}  // namespace spantree
