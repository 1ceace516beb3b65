#include "graph/ids.h"

#include <random>

namespace spantree {

uint64_t DrawIdHashSeed() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

}  // namespace spantree
