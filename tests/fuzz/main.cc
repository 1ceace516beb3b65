// The libFuzzer driver: spantree_fuzz --target=NAME [LIBFUZZER_FLAG]... [CORPUS_OR_INPUT]...
// Without a target, it prints the names.
#include <algorithm>

#include "fuzz/fuzz_target.h"

namespace {

spantree::fuzz::Target selected_target;

}  // namespace

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  const auto targets = spantree::fuzz::GetAllTargets();
  for (const spantree::fuzz::Target& target : targets) {
    selected_target = target;
    const std::string flag = fmt::format("--target={}", target.name);
    if (std::count(*argv, *argv + *argc, flag) > 0) return 0;
  }
  for (const spantree::fuzz::Target& target : targets) fmt::print("{}\n", target.name);
  std::exit(*argc == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Generated inputs take the role of a seed corpus.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned seed) {
  if (seed % 256 != 0) return LLVMFuzzerMutate(data, size, max_size);
  spantree::fuzz::Random random(seed);
  return selected_target.generate_input(random).copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
