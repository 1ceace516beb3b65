#include "security/authority_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "format/fields.h"
#include "format/file_streams.h"
#include "io/posix_file_system.h"
#include "io/temporary_file.h"
#include "security/certificates.h"
#include "security/hosts.h"
#include "security/tls_context.h"
#include "security/tokens.h"

namespace spantree {
namespace {

using std::filesystem::path;

constexpr const char* kCaKeyFileName = "ca.key";
constexpr const char* kPendingCaCertificateFileName = "ca.crt.pending";
constexpr std::chrono::days kCaValidity(20 * 365);
// Apple's TLS clients refuse a server certificate that is valid for more than 825 days.
constexpr std::chrono::days kNodeValidity(2 * 365);

// While it exists, new files and directories are accessible to their owner only.
class PrivateUmask {
 public:
  ~PrivateUmask() { umask(previous_mask_); }

 private:
  mode_t previous_mask_ = umask(S_IRWXG | S_IRWXO);
};

void WriteFile(const path& file_path, std::string_view text) {
  ReplaceFile(*OpenPosixFileSystem(file_path.parent_path()), file_path.filename(), text);
  SyncDirectoryPath(file_path.parent_path());
}

std::vector<std::string> ParseHostNames(const std::string& list) {
  std::vector<std::string> names;
  boost::split(names, list, boost::is_any_of(","));
  for (const std::string& name : names) {
    const bool is_dns_name =
        boost::is_alnum()(name[0]) &&
        std::ranges::all_of(name, boost::is_alnum() || boost::is_any_of("-._"));
    if (!is_dns_name && !IsIpAddress(name)) {
      throw InputError(
          fmt::format("host {} is neither a DNS name nor an IP address", QuoteValue(name)));
    }
  }
  // For clients on the node's own machine.
  for (const char* name : {"localhost", "127.0.0.1", "::1"}) {
    if (std::ranges::count(names, name) == 0) names.emplace_back(name);
  }
  return names;
}

CertifiedKey LoadOrCreateAuthority(const path& directory) {
  const path certificate = directory / kCaCertificateFileName;
  const path key = directory / kCaKeyFileName;
  if (!exists(certificate)) {
    // The certificate is stored before the key and renamed last, so any interruption is resumable.
    const path pending_certificate = directory / kPendingCaCertificateFileName;
    if (!exists(key)) {
      const CertifiedKey authority = CreateAuthority(kCaValidity);
      WriteFile(pending_certificate, authority.certificate);
      WriteFile(key, authority.private_key);
    }
    if (exists(pending_certificate)) {
      const auto file_system = OpenPosixFileSystem(directory);
      file_system->RenameFile(kPendingCaCertificateFileName, kCaCertificateFileName);
      file_system->SyncDirectory();
    }
  }
  // With only one of the files this fails: a new CA would not match the existing nodes.
  return {ReadTextFile(certificate), ReadTextFile(key)};
}

// Returns the contents of kTokenDigestsFileName.
std::string LoadOrCreateTokens(const path& directory) {
  std::string digests = FormatTokenDigestsHeader();
  for (const Access access : kTokenLevels) {
    const path file = directory / fmt::format("{}.token", GetAccessName(access));
    if (!exists(file)) WriteFile(file, GenerateToken() + '\n');
    const auto append_digest = [&](const path& source) {
      digests += FormatTokenDigestLine(access, ParseToken(ReadTextFile(source), source.native()));
    };
    append_digest(file);
    // The previous token stays valid during a rotation.
    if (const path old_file = file.native() + ".old"; exists(old_file)) append_digest(old_file);
  }
  return digests;
}

}  // namespace

std::vector<path> InitializeAuthority(const path& directory,
                                      const std::vector<std::string>& hosts) {
  std::vector<std::vector<std::string>> name_lists;
  std::ranges::transform(hosts, std::back_inserter(name_lists), ParseHostNames);
  const PrivateUmask private_umask;
  const CertifiedKey authority = LoadOrCreateAuthority(directory);
  const std::string token_digests = LoadOrCreateTokens(directory);
  std::vector<path> host_directories;
  for (const std::vector<std::string>& names : name_lists) {
    const path& host_directory = host_directories.emplace_back(directory / "hosts" / names[0]);
    const CertifiedKey node = IssueNodeCertificate(authority, names, kNodeValidity);
    WriteFile(host_directory / kCaCertificateFileName, authority.certificate);
    WriteFile(host_directory / kNodeCertificateFileName, node.certificate);
    WriteFile(host_directory / kNodeKeyFileName, node.private_key);
    WriteFile(host_directory / kTokenDigestsFileName, token_digests);
  }
  return host_directories;
}

}  // namespace spantree
