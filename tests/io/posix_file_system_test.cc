#include "io/posix_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include "io/file_descriptor.h"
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

TEST_F(PosixFileSystemTest, FailedWriteBarrierPreventsOnlyCreationsAndWrites) {
  bool is_failing = false;
  file_system = OpenPosixFileSystem(directory.path() / "guarded", [&] {
    if (is_failing) throw IoError("the barrier has failed");
  });
  const auto file = file_system->CreateFile("file");
  file->Write(0, "original");
  is_failing = true;
  EXPECT_THROW(file->Write(0, "changed"), IoError);
  EXPECT_THROW(file_system->OpenFile("file")->Write(0, "changed"), IoError);
  EXPECT_THROW(file_system->CreateFile("other"), IoError);
  EXPECT_EQ(file->Read(0, 100), "original");
  EXPECT_THAT(file_system->ListFiles(), ElementsAre("file"));
}

class LargeFileTest : public PosixFileSystemTest {
 protected:
  static constexpr uint64_t kFileBytes = 20 << 20;

  LargeFileTest() { file->Truncate(kFileBytes); }

  const std::filesystem::path path = directory.path() / "a/b/file";
  std::shared_ptr<File> file = file_system->CreateFile("file");
};

TEST_F(LargeFileTest, LastCloseAfterTheRemovalShrinksTheFile) {
  // Such a descriptor can neither read nor write, so it does not count as an open file.
  const FileDescriptor observer(open(path.c_str(), O_PATH | O_CLOEXEC));
  file_system->RemoveFile("file");
  file.reset();
  EXPECT_EQ(std::filesystem::file_size("/proc/self/fd/" + std::to_string(observer.get())), 0);
}

TEST_F(LargeFileTest, CloseKeepsTheContentsForAnotherReader) {
  const std::shared_ptr<File> reader = OpenReadOnlyFile(path);
  file_system->RemoveFile("file");
  file.reset();
  EXPECT_EQ(reader->GetSize(), kFileBytes);
}

TEST_F(LargeFileTest, CloseKeepsTheContentsForAHardLink) {
  std::filesystem::create_hard_link(path, directory.path() / "link");
  file_system->RemoveFile("file");
  file.reset();
  EXPECT_EQ(std::filesystem::file_size(directory.path() / "link"), kFileBytes);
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

size_t CountCachedBytes(const std::filesystem::path& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const size_t byte_count = std::filesystem::file_size(path);
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  void* mapping = mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, descriptor.get(), 0);
  std::vector<uint8_t> pages((byte_count + page_bytes - 1) / page_bytes);
  EXPECT_EQ(mincore(mapping, byte_count, pages.data()), 0);
  munmap(mapping, byte_count);
  return page_bytes * std::ranges::count_if(pages, [](uint8_t flags) { return flags % 2 == 1; });
}

TEST_F(PosixFileSystemTest, EvictsSyncedAndReadPagesAndKeepsUnsyncedContents) {
  struct statfs status = {};
  ASSERT_EQ(statfs(directory.path().c_str(), &status), 0);
  if (status.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs stores files in the page cache";
  constexpr size_t kBlockBytes = 700'001;
  constexpr size_t kBlockCount = 32;
  const std::filesystem::path path = directory.path() / "a/b/file";
  const auto make_block = [](size_t index) { return std::string(kBlockBytes, 'A' + index); };
  const std::shared_ptr<File> file = file_system->CreateFile("file");
  for (size_t index = 0; index < kBlockCount; ++index) {
    file->Write(index * kBlockBytes, make_block(index));
    file->Sync();
  }
  EXPECT_LT(CountCachedBytes(path), kBlockCount * kBlockBytes / 4);

  file->Write(0, "unsynced");
  for (size_t index = 1; index < kBlockCount; ++index) {
    ASSERT_EQ(file->Read(index * kBlockBytes, kBlockBytes), make_block(index));
  }
  EXPECT_LT(CountCachedBytes(path), kBlockCount * kBlockBytes / 4);
  EXPECT_EQ(file->Read(0, 9), "unsyncedA");
}

TEST_F(PosixFileSystemTest, ErrorsNameThePathAndTheCause) {
  EXPECT_THAT([&] { file_system->RenameFile("absent", "other"); },
              ThrowsMessage<IoError>(HasSubstr("a/b/other: No such file or directory")));
  EXPECT_THAT([&] { file_system->OpenFile("../b"); },
              ThrowsMessage<IoError>(HasSubstr("contains a slash")));
}

}  // namespace
}  // namespace spantree
