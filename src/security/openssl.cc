#include "security/openssl.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "graph/check.h"

namespace spantree {

void OpenSslDeleter::operator()(BIO* bio) const { BIO_free(bio); }
void OpenSslDeleter::operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
void OpenSslDeleter::operator()(SSL* session) const { SSL_free(session); }
void OpenSslDeleter::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
void OpenSslDeleter::operator()(X509* certificate) const { X509_free(certificate); }

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

void CheckOpenSsl(bool has_succeeded, std::string_view action) {
  if (!has_succeeded) throw InputError(fmt::format("cannot {}: {}", action, TakeOpenSslError()));
}

}  // namespace spantree
