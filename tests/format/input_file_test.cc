#include "format/input_file.h"

#include <gmock/gmock.h>

#include <random>

#include "format/file_streams.h"
#include "io/temporary_directory.h"

namespace spantree {
namespace {

class InputFileTest : public testing::Test {
 protected:
  std::string CompressText(std::string_view text) const {
    gzFile file = gzopen(path_.c_str(), "wb");
    gzfwrite(text.data(), 1, text.size(), file);
    gzclose(file);
    return ReadTextFile(path_);
  }

  // Returns nullopt for an InputError.
  std::optional<std::string> ReadContent(std::string_view content) const {
    OutputFile(path_).AppendText(content);
    try {
      InputFile input(path_);
      std::array<char, 1000> block;
      input.stream().read(block.data(), 5);
      input.Rewind();
      std::string text;
      while (input.stream())
        text.append(block.data(), input.stream().read(block.data(), block.size()).gcount());
      return text;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("gzip data"));
      return std::nullopt;
    }
  }

  const std::string& GetPath() const { return path_; }

 private:
  TemporaryDirectory directory_;
  std::string path_ = std::filesystem::path(directory_.path()) / "input";
};

TEST_F(InputFileTest, ReadsAllMembers) {
  std::string text(400'000, '\0');
  std::ranges::generate(text, std::mt19937(1));
  EXPECT_TRUE(ReadContent(text) == text);
  EXPECT_TRUE(ReadContent(CompressText(text) + CompressText("") + CompressText(text)) ==
              text + text);
}

TEST_F(InputFileTest, NeverDropsADamagedMember) {
  const std::string first_member = CompressText("first\n");
  const std::string content = first_member + CompressText("second\n");
  for (size_t offset = 2; offset < content.size(); ++offset) {
    std::string damaged_content = content;
    damaged_content[offset] ^= 0x04;
    // No checksum covers the header's timestamp.
    EXPECT_EQ(ReadContent(damaged_content).value_or("first\nsecond\n"), "first\nsecond\n")
        << offset;
    if (offset == first_member.size()) continue;
    EXPECT_EQ(ReadContent(content.substr(0, offset)), std::nullopt) << offset;
  }
  for (const std::string& suffix :
       {std::string("\n"), std::string("3,4,5,6\n"), std::string(512, '\0')}) {
    EXPECT_EQ(ReadContent(content + suffix), std::nullopt);
  }
}

TEST_F(InputFileTest, SecondPassReturnsOnlyBytesOfTheFirst) {
  // The first size is a multiple of the block size.
  for (const size_t byte_count : {size_t{1} << 19, size_t{500'000}}) {
    std::string text(byte_count, '\0');
    std::ranges::generate(text, std::mt19937(1));
    for (const std::string& new_text :
         {text, text + "x", text.substr(1), text.substr(0, 1 << 18), text.substr(0, byte_count - 1),
          text.substr(0, byte_count - 1) + static_cast<char>(~text.back()), std::string()}) {
      OutputFile(GetPath()).AppendText(text);
      InputFile input(GetPath());
      std::string buffer(2 * byte_count, '\0');
      ASSERT_EQ(input.stream().read(buffer.data(), std::ssize(buffer)).gcount(), byte_count);
      input.Rewind();
      OutputFile(GetPath()).AppendText(new_text);
      std::string actual;
      try {
        while (input.stream())
          actual.append(buffer.data(), input.stream().read(buffer.data(), 1000).gcount());
        EXPECT_TRUE(new_text == text && actual == text) << new_text.size();
      } catch (const InputError& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("modified after its validation"));
        EXPECT_TRUE(new_text != text && text.starts_with(actual)) << new_text.size();
      }
    }
  }
}

}  // namespace
}  // namespace spantree
