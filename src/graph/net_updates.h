// The net effect of a sequence of updates, for applying it to links that arrive in blocks.
//
// Every update assigns absolute values, so the result is the same for a link that already has any
// prefix of the sequence applied.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "graph/update.h"

namespace spantree {

class NetUpdates {
 public:
  void AddUpdates(std::span<const Update> updates);

  // Reprices `links`, and erases those that are deleted or put.
  void FilterLinks(std::vector<Link>& links) const;
  // The links that are put, in their final state.
  std::vector<Link> ListPutLinks() const;

 private:
  boost::unordered_flat_map<LinkId, Update> updates_;
};

}  // namespace spantree
