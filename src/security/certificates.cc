#include "security/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "security/hosts.h"
#include "security/openssl.h"

namespace spantree {
namespace {

using Extensions = std::vector<std::pair<int, std::string>>;

// Tolerates a host whose clock is behind.
constexpr int kBackdatedDays = 1;

template <class Write>
std::string EncodePem(Write write) {
  const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  CheckOpenSsl(write(bio.get()) == 1, "encode PEM");
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &text);
  return {text, size};
}

template <class Object>
OpenSslPointer<Object> DecodePem(const std::string& text,
                                 Object* (*read)(BIO*, Object**, pem_password_cb*, void*)) {
  const OpenSslPointer<BIO> bio(BIO_new_mem_buf(text.c_str(), -1));
  OpenSslPointer<Object> object(read(bio.get(), nullptr, nullptr, nullptr));
  CheckOpenSsl(object != nullptr, "decode the CA's certificate and key");
  return object;
}

// Self-signed if `issuer` and `issuer_key` are null.
CertifiedKey CreateCertificate(std::string_view kind, std::chrono::days validity,
                               Extensions extensions, X509* issuer, EVP_PKEY* issuer_key) {
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<X509> owned_certificate(X509_new());
  X509* const certificate = owned_certificate.get();
  uint64_t serial = 0;
  CheckOpenSsl(key && certificate != nullptr &&
                   RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1,
               "generate a key");
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate, key.get());

  const std::string name = fmt::format("spantree {} {:016x}", kind, serial);
  CheckOpenSsl(
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                     0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity.count(), 0, nullptr) &&
          X509_set_pubkey(certificate, key.get()) == 1,
      "fill in a certificate");

  X509V3_CTX context = {};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* const extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
    const bool is_added = extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
    X509_EXTENSION_free(extension);
    CheckOpenSsl(is_added, "add the certificate extension " + value);
  }
  CheckOpenSsl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate");
  return {EncodePem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); }),
          EncodePem([&](BIO* bio) {
            return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

CertifiedKey CreateAuthority(std::chrono::days validity) {
  return CreateCertificate("CA", validity,
                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                            {NID_key_usage, "critical,keyCertSign"}},
                           nullptr, nullptr);
}

CertifiedKey IssueNodeCertificate(const CertifiedKey& authority,
                                  const std::vector<std::string>& hosts,
                                  std::chrono::days validity) {
  const auto issuer = DecodePem(authority.certificate, PEM_read_bio_X509);
  const auto issuer_key = DecodePem(authority.private_key, PEM_read_bio_PrivateKey);
  CheckOpenSsl(X509_check_private_key(issuer.get(), issuer_key.get()) == 1, "use the CA's key");
  std::string names;
  for (const std::string& host : hosts) names += (IsIpAddress(host) ? ",IP:" : ",DNS:") + host;
  return CreateCertificate("node", validity,
                           {{NID_basic_constraints, "critical,CA:FALSE"},
                            {NID_key_usage, "critical,digitalSignature"},
                            {NID_ext_key_usage, "serverAuth,clientAuth"},
                            {NID_subject_alt_name, names.substr(1)}},
                           issuer.get(), issuer_key.get());
}

}  // namespace spantree
