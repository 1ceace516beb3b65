#include "cluster/topology/protocol_upgrade.h"

#include <gmock/gmock.h>

namespace spantree {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

wire::Placement MakePlacement(const std::vector<ProtocolRange>& ranges) {
  wire::Placement placement;
  for (const ProtocolRange range : ranges) {
    wire::NodeInfo& node = *placement.add_nodes();
    node.set_id(placement.nodes_size() - 1);
    node.set_min_protocol_version(range.min_version);
    node.set_max_protocol_version(range.max_version);
  }
  return placement;
}

TEST(ProtocolUpgradeTest, RefusalNamesExactlyTheNodesThatLackTheVersion) {
  const wire::Placement placement = MakePlacement({{6, 7}, {0, 0}, {6, 8}, {8, 9}});
  EXPECT_THAT(FinalizeUpgrade(placement, 7).error().message,
              AllOf(HasSubstr("node 1"), HasSubstr("node 3"), Not(HasSubstr("node 0")),
                    Not(HasSubstr("node 2"))));
}

TEST(ProtocolUpgradeTest, VersionRisesRepeatablyAndNeverDecreases) {
  wire::Placement placement = MakePlacement({{6, 8}, {6, 7}});
  EXPECT_EQ(GetProtocolVersion(placement), 6);
  EXPECT_EQ(FindHighestCommonProtocol(placement), 7);
  placement = *FinalizeUpgrade(placement, 7);
  EXPECT_EQ(GetProtocolVersion(placement), 7);
  EXPECT_EQ(FinalizeUpgrade(placement, 7)->SerializeAsString(), placement.SerializeAsString());
  EXPECT_THAT(FinalizeUpgrade(placement, 6).error().message, HasSubstr("never decreases"));
}

}  // namespace
}  // namespace spantree
