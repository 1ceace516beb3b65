#include "security/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "graph/check.h"

namespace spantree {
namespace {

using std::filesystem::path;
using std::filesystem::perms;

using Certificates = std::unique_ptr<STACK_OF(X509), void (*)(STACK_OF(X509)*)>;
using Verifier = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

Certificates AdoptCertificates(STACK_OF(X509) * certificates) {
  CheckOpenSsl(certificates != nullptr, "list certificates");
  return {certificates, [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); }};
}

// The host's OpenSSL configuration selects the cipher suites and the key exchange.
std::shared_ptr<SSL_CTX> CreateContext() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), OpenSslDeleter());
  CheckOpenSsl(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
                   SSL_CTX_set_num_tickets(context.get(), 0) == 1,
               "configure TLS");
  // The other side has the CA's certificate already.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

void LoadTrustedCertificates(SSL_CTX* context, const path& ca_file) {
  CheckOpenSsl((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                                : SSL_CTX_load_verify_file(context, ca_file.c_str())) == 1,
               "load the CA certificate " + ca_file.native());
  // By default only a self-signed certificate ends a chain.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
}

void RequireCertificate(SSL_CTX* context) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
}

// The certificates of node.crt after the first; may be null.
STACK_OF(X509) * GetOwnIntermediates(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  return intermediates;
}

Verifier CreateVerifier(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates) {
  Verifier verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  CheckOpenSsl(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate,
                                   intermediates) == 1,
               "verify a certificate");
  return verifier;
}

// Otherwise the node would start, and every peer would refuse it.
Verifier VerifyOwnCertificate(SSL_CTX* context, int purpose, const path& security_directory) {
  Verifier verifier =
      CreateVerifier(context, SSL_CTX_get0_certificate(context), GetOwnIntermediates(context));
  CheckOpenSsl(X509_STORE_CTX_set_purpose(verifier.get(), purpose) == 1, "verify a certificate");
  if (X509_verify_cert(verifier.get()) == 1) return verifier;
  throw InputError(fmt::format(
      "{} is not valid under {}: {}", (security_directory / kNodeCertificateFileName).native(),
      kCaCertificateFileName, DescribeVerificationError(X509_STORE_CTX_get_error(verifier.get()))));
}

}  // namespace

TlsContext LoadClientTlsContext(const path& ca_file) {
  const auto context = CreateContext();
  LoadTrustedCertificates(context.get(), ca_file);
  RequireCertificate(context.get());
  return TlsContext(context);
}

TlsContext CreateUnverifiedTlsContext() { return TlsContext(CreateContext()); }

TlsContext LoadHttpsTlsContext(const path& security_directory) {
  const path certificate = security_directory / kNodeCertificateFileName;
  const path key = security_directory / kNodeKeyFileName;
  if (!exists(key)) {
    throw InputError(
        fmt::format("{} does not exist; a node needs one of the directories that `spantree "
                    "security init` creates under hosts/",
                    key.native()));
  }
  if ((status(key).permissions() & perms::others_all) != perms::none) {
    throw InputError(
        fmt::format("{} is accessible to all users; run chmod o= on it", key.native()));
  }
  ERR_clear_error();  // A failed reload may have left the cause of its own failure.
  const auto context = CreateContext();
  // The default callback would block a reload with a prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  CheckOpenSsl(SSL_CTX_use_certificate_chain_file(context.get(), certificate.c_str()) == 1,
               "load " + certificate.native());
  CheckOpenSsl(
      SSL_CTX_use_PrivateKey_file(context.get(), key.c_str(), SSL_FILETYPE_PEM) == 1 &&
          SSL_CTX_check_private_key(context.get()) == 1,
      fmt::format("load {} as the unencrypted key of {}", key.native(), kNodeCertificateFileName));
  LoadTrustedCertificates(context.get(), security_directory / kCaCertificateFileName);
  return TlsContext(context);
}

TlsContext LoadPeerTlsContext(const path& security_directory) {
  const auto context = LoadHttpsTlsContext(security_directory).GetValue();
  RequireCertificate(context.get());
  VerifyOwnCertificate(context.get(), X509_PURPOSE_SSL_SERVER, security_directory);
  const Verifier verifier =
      VerifyOwnCertificate(context.get(), X509_PURPOSE_SSL_CLIENT, security_directory);
  if (X509* const issuer = sk_X509_value(X509_STORE_CTX_get0_chain(verifier.get()), 1)) {
    CheckOpenSsl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), issuer) == 1,
                 "trust the issuer of the node's certificate");
  }
  SSL_CTX_set_verify_depth(context.get(), 0);  // The number of untrusted intermediate CAs.
  return TlsContext(context);
}

bool IsIssuerTrusted(const TlsContext& context, X509* certificate) {
  const auto current_context = context.GetValue();
  const Verifier verifier = CreateVerifier(current_context.get(), certificate, nullptr);
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
  return X509_verify_cert(verifier.get()) == 1;
}

std::string DescribeVerificationError(int code) {
  // The result of the depth limit in LoadPeerTlsContext.
  if (code == X509_V_ERR_CERT_CHAIN_TOO_LONG) {
    return fmt::format("the certificate's issuer is not in {}", kCaCertificateFileName);
  }
  return X509_verify_cert_error_string(code);
}

std::chrono::seconds GetRemainingValidity(const TlsContext& context) {
  const auto current_context = context.GetValue();
  const Certificates issuers =
      AdoptCertificates(X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(current_context.get())));
  CheckOpenSsl(X509_add_certs(issuers.get(), GetOwnIntermediates(current_context.get()),
                              X509_ADD_FLAG_UP_REF) == 1,
               "list certificates");
  const Certificates chain = AdoptCertificates(
      X509_build_chain(SSL_CTX_get0_certificate(current_context.get()), issuers.get(),
                       /*store=*/nullptr, /*with_self_signed=*/1, nullptr, nullptr));
  auto validity = std::chrono::seconds::max();
  for (int index = 0; index < sk_X509_num(chain.get()); ++index) {
    int day_count = 0;
    int second_count = 0;
    ASN1_TIME_diff(&day_count, &second_count, /*from=*/nullptr,
                   X509_get0_notAfter(sk_X509_value(chain.get(), index)));
    validity =
        std::min(validity, std::chrono::days(day_count) + std::chrono::seconds(second_count));
  }
  return validity;
}

}  // namespace spantree
