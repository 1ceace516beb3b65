// A fuzz target checks one parser on any input. libFuzzer (main.cc) and a seeded test
// (fuzz_test.cc) run the same targets. A target fails by throwing, or through a sanitizer.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <random>
#include <stdexcept>
#include <vector>

namespace spantree::fuzz {

using Random = std::mt19937_64;

struct Target {
  const char* name;
  // Returns a valid input.
  std::string (*generate_input)(Random& random);
  // Returns whether the parser accepted `input`.
  bool (*check_input)(std::string_view input);
};

std::vector<Target> GetCostTargets();
std::vector<Target> GetCsvTargets();
std::vector<Target> GetJsonTargets();
std::vector<Target> GetMessageTargets();
std::vector<Target> GetFileTargets();
std::vector<Target> GetPostgresTargets();

inline std::vector<Target> GetAllTargets() {
  std::vector<Target> targets;
  for (const auto& group : {GetCostTargets(), GetCsvTargets(), GetJsonTargets(),
                            GetMessageTargets(), GetFileTargets(), GetPostgresTargets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

// Returns nullopt if `parse` throws Rejection, the one exception that its contract allows.
template <class Rejection, class Parse>
auto TryParse(Parse parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const Rejection&) {
    return std::nullopt;
  }
}

}  // namespace spantree::fuzz

// Not SPANTREE_CHECK, whose exception is how some decoders reject their input.
#define FUZZ_EXPECT(...)                                                        \
  do {                                                                          \
    if (!(__VA_ARGS__)) {                                                       \
      throw std::domain_error(                                                  \
          fmt::format("{}:{}: expected {}", __FILE__, __LINE__, #__VA_ARGS__)); \
    }                                                                           \
  } while (false)
