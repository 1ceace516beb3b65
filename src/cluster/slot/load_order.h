// The order in which the slot replicas of one node fetch their labels. The forest nodes' bandwidth
// limits that, and epochs need only one replica of each slot. So the standbys wait while a primary
// is sorted and labelled.
#pragma once

#include <memory>

namespace spantree {

class LoadOrder {
 public:
  // A primary counts as loading while it holds one.
  using Token = std::shared_ptr<const int>;

  Token BeginPrimaryLoad() const { return token_; }
  bool IsPrimaryLoading() const { return token_.use_count() > 1; }

 private:
  const Token token_ = std::make_shared<const int>();
};

}  // namespace spantree
