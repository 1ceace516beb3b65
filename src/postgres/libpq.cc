#include "postgres/libpq.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <stdexcept>

namespace spantree::postgres {

void* LoadLibpqFunction(const char* name) {
  void* const library = dlopen("libpq.so.5", RTLD_NOW | RTLD_LOCAL);
  if (void* const function = library != nullptr ? dlsym(library, name) : nullptr) return function;
  throw std::runtime_error(
      fmt::format("this command needs PostgreSQL's client library; install the package libpq5 ({})",
                  dlerror()));
}

}  // namespace spantree::postgres
