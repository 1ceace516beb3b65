#include "server/resume_token_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "io/file_system.h"

namespace spantree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr ResumeToken kToken{
    .incarnation = {1, 2}, .term = 3, .position = {3, 9}, .timeline_id = 7};

class ResumeTokenFileTest : public testing::Test {
 protected:
  ~ResumeTokenFileTest() override { std::filesystem::remove_all(directory); }

  ResumeTokenFile OpenFile(uint64_t cluster_id = 1, std::string_view peer_address = "a:1") const {
    return {directory, cluster_id, peer_address};
  }

  const HostTokens tokens{kToken, {{0, ResumeToken{.term = 4}}, {5, kToken}}};
  const std::filesystem::path directory = fmt::format("/dev/shm/spantree-test-{}", getpid());
};

TEST_F(ResumeTokenFileTest, KeepsTheLastTokensOfOneNode) {
  EXPECT_EQ(OpenFile().LoadTokens(), HostTokens());
  OpenFile().StoreTokens(tokens);
  EXPECT_EQ(OpenFile().LoadTokens(), tokens);
  EXPECT_EQ(OpenFile(2, "a:1").LoadTokens(), HostTokens());
  EXPECT_EQ(OpenFile(1, "a:2").LoadTokens(), HostTokens());
  OpenFile().StoreTokens({});
  EXPECT_EQ(OpenFile().LoadTokens(), HostTokens());
}

TEST_F(ResumeTokenFileTest, IgnoresADamagedToken) {
  OpenFile().StoreTokens(tokens);
  std::fstream(std::filesystem::directory_iterator(directory)->path()).put('x');
  EXPECT_EQ(OpenFile().LoadTokens(), HostTokens());
}

TEST_F(ResumeTokenFileTest, HasOneUserAtATime) {
  const ResumeTokenFile file = OpenFile();
  EXPECT_THAT([&] { OpenFile(); }, ThrowsMessage<IoError>(HasSubstr("cannot lock")));
}

TEST_F(ResumeTokenFileTest, RefusesADirectoryThatOthersCanWriteTo) {
  std::filesystem::create_directory(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::all);
  EXPECT_THAT([&] { OpenFile(); }, ThrowsMessage<IoError>(HasSubstr("another user")));
}

}  // namespace
}  // namespace spantree
