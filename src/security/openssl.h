// Ownership and error handling for OpenSSL's C interface.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

namespace spantree {

struct OpenSslDeleter {
  void operator()(BIO* bio) const;
  void operator()(EVP_PKEY* key) const;
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
  void operator()(X509* certificate) const;
};

template <class Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Describes the first error in this thread's queue, and empties the queue.
std::string TakeOpenSslError();
// Throws InputError "cannot `action`: cause" unless `has_succeeded`.
void CheckOpenSsl(bool has_succeeded, std::string_view action);

}  // namespace spantree
