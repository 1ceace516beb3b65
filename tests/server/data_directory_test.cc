#include "server/data_directory.h"

#include <gmock/gmock.h>

#include "cluster/control/membership_file.h"
#include "graph/array_codec.h"
#include "io/checkpoint_file.h"
#include "io/checksum.h"
#include "io/posix_file_system.h"
#include "io/temporary_directory.h"

namespace spantree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DataDirectoryTest : public testing::Test {
 protected:
  void ExpectRefusal(const NodeIdentity& other_identity, const std::string& expected_message) {
    EXPECT_THAT([&] { VerifyIdentity(directory.path(), other_identity); },
                ThrowsMessage<InputError>(HasSubstr(expected_message)));
  }

  const TemporaryDirectory directory;
  const NodeIdentity identity{"east", "host1:7000"};
};

TEST_F(DataDirectoryTest, LockIsExclusiveUntilClosed) {
  const std::filesystem::path path = directory.path() / "new";
  {
    const FileDescriptor lock = LockDirectory(path, {});
    EXPECT_THAT([&] { LockDirectory(path, std::chrono::milliseconds(20)); },
                ThrowsMessage<IoError>(HasSubstr("new is in use by another process")));
  }
  EXPECT_NO_THROW(LockDirectory(path, {}));
}

TEST_F(DataDirectoryTest, AcceptsOnlyTheFirstIdentity) {
  VerifyIdentity(directory.path(), identity);
  ExpectRefusal({"west", identity.address},
                "has cluster name east, but this process has cluster name west");
  ExpectRefusal({"east", "host1:7001"}, "has address host1:7000, but");
  ExpectRefusal({"east", "host2:7000"},
                "has address host1:7000, but this process has address host2:7000");
  EXPECT_NO_THROW(VerifyIdentity(directory.path(), identity));
}

TEST_F(DataDirectoryTest, RefusesAnotherFormatVersion) {
  WriteCheckpoint(*OpenPosixFileSystem(directory.path()), "identity", {},
                  [](const BlockSink& sink) { sink("format version 4"); });
  ExpectRefusal(identity, "has format version 4, but this process has format version 3");
}

// The releases accept only "format version 1" as the first block.
TEST_F(DataDirectoryTest, UpgradeRaisesTheFormatVersionUnlessItIsRefused) {
  const auto files = OpenPosixFileSystem(directory.path());
  WriteCheckpoint(*files, "identity", {}, [](const BlockSink& sink) {
    for (const char* field : {"format version 1", "cluster name east", "address host1:7000"}) {
      sink(field);
    }
  });
  const auto read_format = [&] { return CheckpointReader::Open(*files, "identity")->ReadBlock(); };
  ExpectRefusal({"east", "host2:7000"}, "has address host1:7000");
  EXPECT_EQ(read_format(), "format version 1");
  VerifyIdentity(directory.path(), identity);
  EXPECT_EQ(read_format(), "format version 3");
}

TEST_F(DataDirectoryTest, RefusesAndKeepsAnIdentityInALaterCheckpointFormat) {
  std::string header = "SPANCKPT" + EncodeArray(std::array<uint64_t, 3>{3, 0, 0});
  header += EncodeArray(std::array{ComputeChecksum(header)});
  const auto file_system = OpenPosixFileSystem(directory.path());
  file_system->CreateFile("identity")->Write(0, header);
  ExpectRefusal(identity, "identity has format version 3, but this program reads version 2");
  EXPECT_EQ(file_system->OpenFile("identity")->Read(0, 1000), header);
}

TEST_F(DataDirectoryTest, RewritesADamagedIdentity) {
  VerifyIdentity(directory.path(), identity);
  OpenPosixFileSystem(directory.path())->OpenFile("identity")->Write(100, "damage");
  VerifyIdentity(directory.path(), identity);
  ExpectRefusal({"east", "host2:7000"}, "has address host1:7000");
}

TEST_F(DataDirectoryTest, RewritesALostIdentityOnlyWithTheStoredAddress) {
  Membership membership;
  wire::PeerAddress& address = *membership.placement.add_nodes()->mutable_address();
  address.set_host("host1");
  address.set_port(7000);
  WriteMembership(*OpenPosixFileSystem(directory.path() / "gateway"), membership);
  ExpectRefusal({"east", "host2:7000"}, "has address host1:7000");
  EXPECT_NO_THROW(VerifyIdentity(directory.path(), identity));
}

TEST_F(DataDirectoryTest, RefusesALaterProtocolVersionInTheIdentityOrInTheMap) {
  const uint32_t version = GetSupportedProtocols().max_version + 1;
  const std::string message = fmt::format("has protocol version {}, but this program", version);
  std::filesystem::create_directory(directory.path() / "log");
  VerifyIdentity(directory.path(), {identity.cluster_name, identity.address, version});
  ChangeAddress(directory.path(), "host2:7000");
  ExpectRefusal({"east", "host2:7000"}, message);

  std::filesystem::remove(directory.path() / "identity");
  Membership membership;
  membership.placement.set_protocol_version(version);
  WriteMembership(*OpenPosixFileSystem(directory.path() / "gateway"), membership);
  ExpectRefusal(identity, message);
  EXPECT_FALSE(std::filesystem::exists(directory.path() / "identity"));
}

TEST_F(DataDirectoryTest, ForgetsTheProtocolVersionOfAnIdentityWithoutOtherFiles) {
  const uint32_t version = GetSupportedProtocols().max_version;
  VerifyIdentity(directory.path(), {identity.cluster_name, identity.address, version});
  VerifyIdentity(directory.path(), identity);
  WriteMembership(*OpenPosixFileSystem(directory.path() / "gateway"), {});
  EXPECT_EQ(ReadProtocolVersion(directory.path()), kFirstNegotiatedProtocol);
}

// A directory in place of a file makes its reads fail.
TEST_F(DataDirectoryTest, UnreadableFilesCountAsDamaged) {
  const auto files = OpenPosixFileSystem(directory.path());
  WriteMembership(*files, {.node = 7});
  files->RemoveFile("membership");
  for (const char* name : {"membership", "history", "slot-0.checkpoint"}) {
    std::filesystem::create_directory(directory.path() / name);
  }
  Membership membership = ReadMembership(*files).value_or(Membership());
  EXPECT_EQ(membership.node, 7);
  MergeStoredHistories(*files, membership);
  EXPECT_FALSE(membership.is_confirmed);
}

}  // namespace
}  // namespace spantree
