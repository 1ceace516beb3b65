// libpq, loaded at its first use, so that all other commands run on a machine without it.
#pragma once

#include <libpq-fe.h>

namespace spantree::postgres {

// Throws std::runtime_error if the library or the function is missing.
void* LoadLibpqFunction(const char* name);

}  // namespace spantree::postgres

// SPANTREE_LIBPQ(PQexec)(connection, sql). Each call site resolves its function once.
#define SPANTREE_LIBPQ(name)                                                                 \
  ([] {                                                                                      \
    static const auto function =                                                             \
        reinterpret_cast<decltype(&(name))>(::spantree::postgres::LoadLibpqFunction(#name)); \
    return function;                                                                         \
  }())
