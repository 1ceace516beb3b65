// Creates X.509 certificates with ECDSA P-256 keys. Failures are InputError.
#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace spantree {

// Both in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey CreateAuthority(std::chrono::days validity);
// For a server and a client with these DNS names and IP addresses.
CertifiedKey IssueNodeCertificate(const CertifiedKey& authority,
                                  const std::vector<std::string>& hosts,
                                  std::chrono::days validity);

}  // namespace spantree
