#include "recovery/survivor_map.h"

#include <gmock/gmock.h>

#include "cluster/topology/node_table.h"

namespace spantree {
namespace {

using testing::ElementsAre;

TEST(SurvivorMapTest, SubstituteTakesTheHomePositionOfALostNode) {
  wire::Placement previous;
  std::array<wire::DirectorySummary, 5> summaries;
  for (NodeId id = 0; id < summaries.size(); ++id) {
    wire::NodeInfo& node = *previous.add_nodes();
    node.set_id(id);
    node.mutable_address()->set_port(id + 1);
    SetRoles(node, {.log = true, .forest = true, .shard = true});
    *summaries[id].mutable_node() = node;
  }
  // Node 3 substitutes for node 0, and node 4 has no replica.
  for (wire::ReplicaSet* replicas : {previous.mutable_forest(), previous.add_slots()}) {
    for (const NodeId node : {0, 1, 2}) replicas->add_home_nodes(node);
    for (const NodeId node : {1, 2, 3}) replicas->add_nodes(node);
  }
  Survivors survivors;
  for (const NodeId node : {2, 3, 4}) survivors[node] = &summaries[node];

  const wire::Placement placement = CreateSurvivorMap(previous, survivors, {});
  for (const wire::ReplicaSet& replicas : {placement.forest(), placement.slots(0)}) {
    EXPECT_THAT(replicas.nodes(), ElementsAre(2, 3));
    EXPECT_THAT(replicas.home_nodes(), ElementsAre(2, 3));
  }
}

}  // namespace
}  // namespace spantree
