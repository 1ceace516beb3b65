#include "graph/net_updates.h"

namespace spantree {

void NetUpdates::AddUpdates(std::span<const Update> updates) {
  for (const Update& update : updates) {
    Update& net_update = updates_.try_emplace(update.link.id, update).first->second;
    if (update.operation == Operation::kReprice) {
      net_update.link.cost = update.link.cost;
    } else {
      net_update = update;
    }
  }
}

void NetUpdates::FilterLinks(std::vector<Link>& links) const {
  size_t kept_count = 0;
  for (Link link : links) {
    if (const auto entry = updates_.find(link.id); entry != updates_.end()) {
      if (entry->second.operation != Operation::kReprice) continue;
      link.cost = entry->second.link.cost;
    }
    links[kept_count++] = link;
  }
  links.resize(kept_count);
}

std::vector<Link> NetUpdates::ListPutLinks() const {
  std::vector<Link> links;
  for (const auto& [id, update] : updates_) {
    if (update.operation == Operation::kPut) links.push_back(update.link);
  }
  return links;
}

}  // namespace spantree
