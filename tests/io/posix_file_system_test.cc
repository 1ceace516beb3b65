#include "io/posix_file_system.h"

#include <gmock/gmock.h>

#include "io/temporary_directory.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PosixFileSystemTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> file_system = OpenPosixFileSystem(directory.path() / "a/b/");
};

TEST_F(PosixFileSystemTest, WritesReadsAndTruncates) {
  const auto file = file_system->CreateFile("file");
  file->Write(2, "cdef");
  file->Sync();
  EXPECT_EQ(file->Read(0, 100), std::string("\0\0cdef", 6));
  file->Truncate(4);
  EXPECT_EQ(file_system->OpenFile("file")->GetSize(), 4);
  EXPECT_EQ(file->Read(3, 2), "d");
  EXPECT_EQ(file->Read(9, 2), "");
}

TEST_F(PosixFileSystemTest, OpenFileOutlivesItsReplacement) {
  const auto original = file_system->CreateFile("file");
  original->Write(0, "original");
  EXPECT_EQ(file_system->CreateFile("file")->GetSize(), 0);
  EXPECT_EQ(original->Read(0, 100), "original");
}

TEST_F(PosixFileSystemTest, RenamesRemovesAndListsInOrder) {
  for (const char* name : {"d", "b", "c", "a"}) file_system->CreateFile(name)->Write(0, name);
  file_system->RenameFile("d", "a");
  file_system->RemoveFile("b");
  file_system->RemoveFile("absent");
  file_system->SyncDirectory();
  EXPECT_THAT(file_system->ListFiles(), ElementsAre("a", "c"));
  EXPECT_EQ(file_system->OpenFile("a")->Read(0, 1), "d");
  EXPECT_EQ(file_system->OpenFile("b"), nullptr);
  EXPECT_GT(file_system->GetFreeBytes(), 0);
}

TEST_F(PosixFileSystemTest, DropCacheKeepsSyncedAndUnsyncedContents) {
  const std::shared_ptr<File> file = file_system->CreateFile("file");
  file->Write(0, "synced ");
  file->Sync();
  file->Write(7, "unsynced");
  file->DropCache();
  EXPECT_EQ(file->Read(0, 100), "synced unsynced");
}

TEST_F(PosixFileSystemTest, ErrorsNameThePathAndTheCause) {
  EXPECT_THAT([&] { file_system->RenameFile("absent", "other"); },
              ThrowsMessage<IoError>(HasSubstr("a/b/other: No such file or directory")));
  EXPECT_THAT([&] { file_system->OpenFile("../b"); },
              ThrowsMessage<IoError>(HasSubstr("contains a slash")));
}

}  // namespace
}  // namespace spantree
