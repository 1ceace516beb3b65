// The certificates and the policy that TLS connections share: TLS 1.3 only, without resumption.
// Thread-safe. Loading throws InputError.
#pragma once

#include <chrono>
#include <filesystem>

#include "security/openssl.h"
#include "security/reloadable.h"

namespace spantree {

using TlsContext = Reloadable<SSL_CTX>;

// The files of a node's security directory.
inline constexpr const char* kCaCertificateFileName = "ca.crt";
inline constexpr const char* kNodeCertificateFileName = "node.crt";
inline constexpr const char* kNodeKeyFileName = "node.key";

// Trusts the certificates in `ca_file`, or those of the system if it is empty. They need not be
// self-signed.
TlsContext LoadClientTlsContext(const std::filesystem::path& ca_file);
// Accepts any server. Only for a request without a secret, whose reply an impostor cannot misuse.
TlsContext CreateUnverifiedTlsContext();
// Presents the node's certificate, and requests none.
TlsContext LoadHttpsTlsContext(const std::filesystem::path& security_directory);
// For both ends of a connection between nodes. The direct issuer of the peer's certificate must be
// in ca.crt or be this node's own issuer, so that a shared root does not admit its other CAs.
TlsContext LoadPeerTlsContext(const std::filesystem::path& security_directory);

// Whether `context` trusts the direct issuer of `certificate`. Ignores validity periods.
bool IsIssuerTrusted(const TlsContext& context, X509* certificate);
// Describes an X509_V_ERR_ code.
std::string DescribeVerificationError(int code);
// The time until the certificate that `context` presents, or one of its issuers in node.crt and
// ca.crt, expires; negative afterwards.
std::chrono::seconds GetRemainingValidity(const TlsContext& context);

}  // namespace spantree
