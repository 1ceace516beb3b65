#include "io/logging.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "io/file_descriptor.h"

namespace spantree {
namespace {

std::string ReadAvailableBytes(int descriptor) {
  std::string bytes(1 << 20, '\0');
  bytes.resize(std::max<ssize_t>(read(descriptor, bytes.data(), bytes.size()), 0));
  return bytes;
}

void LogToUnreadPipe() {
  alarm(20);
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) std::abort();
  const FileDescriptor original_output(dup(STDERR_FILENO));
  dup2(descriptors[1], STDERR_FILENO);
  SetMinimumSeverity(Severity::kInfo);
  for (int index = 0; index < 1000; ++index) {
    WriteLogLine(Severity::kInfo, {}, std::string(5000, 'x'));
  }
  ReadAvailableBytes(descriptors[0]);
  WriteLogLine(Severity::kInfo, {}, "the last line");
  const std::string output = ReadAvailableBytes(descriptors[0]);
  dup2(original_output.get(), STDERR_FILENO);
  std::fputs(output.c_str(), stderr);
  std::_Exit(0);
}

TEST(LoggingDeathTest, StalledReaderCostsLinesButBlocksNoThread) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A fork would lack the writer's thread.
  EXPECT_EXIT(LogToUnreadPipe(), testing::ExitedWithCode(0),
              "dropped 9[0-9]+ lines.*the last line");
}

}  // namespace
}  // namespace spantree
