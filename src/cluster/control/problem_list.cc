#include "cluster/control/problem_list.h"

#include <algorithm>
#include <utility>

namespace spantree {

void ProblemList::Add(ProblemImpact impact, std::string text) {
  std::vector<std::string>& texts = texts_[static_cast<size_t>(impact)];
  if (texts.size() < kMaxCount) texts.push_back(std::move(text));
}

std::vector<std::string> ProblemList::ListTexts() const {
  std::vector<std::string> all_texts;
  for (const auto& texts : texts_) all_texts.insert(all_texts.end(), texts.begin(), texts.end());
  all_texts.resize(std::min(all_texts.size(), kMaxCount));
  return all_texts;
}

}  // namespace spantree
