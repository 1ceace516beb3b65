// Runs each fuzz target on generated inputs and on seeded mutations of them.
#include <gtest/gtest.h>

#include "fuzz/fuzz_target.h"

namespace spantree::fuzz {
namespace {

void MutateInput(Random& random, std::string& input) {
  const size_t index = random() % (input.size() + 1);
  const size_t length = 1 + random() % 8;
  switch (random() % 5) {
    case 0:
      input.resize(index);
      break;
    case 1:
      input.erase(index, length);
      break;
    case 2:
      input.insert(index, input.substr(random() % (input.size() + 1), length));
      break;
    case 3:
      input.replace(index, length, length, '\xff');
      break;
    default:
      if (index < input.size()) input[index] ^= static_cast<char>(1 << random() % 8);
  }
}

class FuzzTest : public testing::TestWithParam<Target> {
 protected:
  static bool CheckInput(const std::string& input) {
    // Without spare capacity or a terminator, so that AddressSanitizer detects every overrun.
    const std::vector<char> bytes(input.begin(), input.end());
    try {
      return GetParam().check_input({bytes.data(), bytes.size()});
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("{} for the input {}", error.what(), testing::PrintToString(input)));
    }
  }
};

TEST_P(FuzzTest, AcceptsValidInputsAndSurvivesMutations) {
  Random random(1);
  int rejected_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::string input = GetParam().generate_input(random);
    ASSERT_TRUE(CheckInput(input)) << testing::PrintToString(input);
    for (int step = 0; step < 3; ++step) {
      MutateInput(random, input);
      rejected_count += CheckInput(input) ? 0 : 1;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, FuzzTest, testing::ValuesIn(GetAllTargets()),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace spantree::fuzz
