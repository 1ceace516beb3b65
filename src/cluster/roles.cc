#include "cluster/roles.h"

#include <algorithm>

namespace spantree {

std::vector<NodeRoles> ChooseRoles(size_t node_count) {
  // Roles share nodes only while there are too few: the forest is separated first, because it is on
  // the critical path of every epoch and serves the reads.
  const size_t log_count = std::min<size_t>(node_count, node_count >= 7 ? 5 : 3);
  // A quarter of the nodes while reads are the limit, then enough for about 32 shards per cell.
  const size_t forest_count =
      std::max(std::min<size_t>(node_count, 3), std::min(node_count / 4, 16 + node_count / 64));
  const size_t first_forest = node_count - forest_count;
  const size_t first_shard = node_count >= 16 ? log_count : 0;
  const size_t shard_end = node_count >= 6 ? first_forest : node_count;

  std::vector<NodeRoles> roles(node_count);
  for (size_t node = 0; node < node_count; ++node) {
    roles[node] = {.log = node < log_count,
                   .forest = node >= first_forest,
                   .shard = node >= first_shard && node < shard_end};
  }
  return roles;
}

}  // namespace spantree
