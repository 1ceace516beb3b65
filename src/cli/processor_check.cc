// Reports a processor that lacks the instructions of x86-64-v2, which would otherwise cause SIGILL.
// Only this file is compiled without them, and it runs before the other static initializers.
#ifdef __x86_64__

#include <cpuid.h>

#include <cstdio>
#include <cstdlib>

namespace spantree {
namespace {

[[gnu::constructor(101)]] void CheckProcessorFeatures() {
  constexpr unsigned kRequiredFeatures =
      bit_SSE3 | bit_SSSE3 | bit_SSE4_1 | bit_SSE4_2 | bit_POPCNT | bit_CMPXCHG16B;
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid(1, &unused, &unused, &features, &unused);
  if ((features & kRequiredFeatures) == kRequiredFeatures) return;
  std::fputs(
      "error: this processor does not support x86-64-v2 (SSE4.2 and POPCNT); in a virtual machine, "
      "select a newer CPU model, such as \"host\"\n",
      stderr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace spantree

#endif
