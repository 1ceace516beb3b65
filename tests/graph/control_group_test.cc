#include "graph/control_group.h"

#include <fstream>

#include "io/temporary_directory.h"

namespace spantree {
namespace {

class ControlGroupTest : public testing::Test {
 protected:
  void WriteFile(const std::string& path, std::string_view text) {
    std::filesystem::create_directories((root.path() / path).parent_path());
    std::ofstream(root.path() / path) << text << '\n';
  }
  void ExpectLimits(uint64_t memory_bytes, uint64_t core_count) const {
    const ControlGroupLimits limits = ReadControlGroupLimits(root.path());
    EXPECT_EQ(limits.memory_bytes, memory_bytes);
    EXPECT_EQ(limits.core_count, core_count);
  }

  TemporaryDirectory root;
};

TEST_F(ControlGroupTest, Version2HasTheLowestLimitsOfAllAncestors) {
  WriteFile("proc/self/cgroup", "0::/db.slice/node.service");
  WriteFile("sys/fs/cgroup/db.slice/node.service/memory.max", "max");
  WriteFile("sys/fs/cgroup/db.slice/node.service/cpu.max", "max 100000");
  WriteFile("sys/fs/cgroup/db.slice/other.service/memory.max", "1");
  ExpectLimits(UINT64_MAX, UINT64_MAX);
  WriteFile("sys/fs/cgroup/db.slice/memory.max", "8000");
  WriteFile("sys/fs/cgroup/db.slice/cpu.max", "250000 100000");
  ExpectLimits(8000, 3);
  WriteFile("sys/fs/cgroup/db.slice/node.service/memory.high", "6000");
  WriteFile("sys/fs/cgroup/db.slice/node.service/cpu.max", "10000 100000");
  ExpectLimits(6000, 1);
}

TEST_F(ControlGroupTest, Version1ContainerHasItsGroupAtTheMountPoint) {
  WriteFile("proc/self/cgroup", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n1:name=systemd:/");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "50000");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  ExpectLimits(4096, UINT64_MAX);
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000");
  ExpectLimits(4096, 2);
}

TEST_F(ControlGroupTest, Version1ContainerHasTheMemoryLimitOfAHiddenParent) {
  WriteFile("proc/self/cgroup", "4:memory:/pods/1/container");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  WriteFile("sys/fs/cgroup/memory/memory.stat",
            "cache 12\nhierarchical_memory_limit 8192\nhierarchical_memsw_limit 4096");
  ExpectLimits(8192, UINT64_MAX);
}

TEST_F(ControlGroupTest, Version1MountPointMayListItsControllersInAnotherOrder) {
  WriteFile("proc/self/cgroup", "2:cpuacct,cpu:/node");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/node/cpu.cfs_period_us", "50000");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/node/cpu.cfs_quota_us", "150000");
  ExpectLimits(UINT64_MAX, 3);
}

}  // namespace
}  // namespace spantree
