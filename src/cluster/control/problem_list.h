// The problems of a cluster. `available` and `healthy` follow from them alone, so neither is false
// without a listed cause.
#pragma once

#include <array>
#include <string>
#include <vector>

namespace spantree {

// In the order of the status.
enum class ProblemImpact {
  kOutage,       // The cluster is neither available nor healthy.
  kDegradation,  // It is not healthy, so the operator must not stop a node.
  kNone,
};

class ProblemList {
 public:
  static constexpr size_t kMaxCount = 16;

  // `text` names the nodes and the remedy.
  void Add(ProblemImpact impact, std::string text);

  bool IsAvailable() const { return GetTexts(ProblemImpact::kOutage).empty(); }
  bool IsHealthy() const { return IsAvailable() && GetTexts(ProblemImpact::kDegradation).empty(); }
  // The first kMaxCount problems with `impact`, in the order of their addition.
  const std::vector<std::string>& GetTexts(ProblemImpact impact) const {
    return texts_[static_cast<size_t>(impact)];
  }
  // The kMaxCount problems with the highest impact.
  std::vector<std::string> ListTexts() const;

 private:
  std::array<std::vector<std::string>, 3> texts_;
};

}  // namespace spantree
