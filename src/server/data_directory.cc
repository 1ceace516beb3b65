#include "server/data_directory.h"

#include <array>

#include "cluster/topology/node_table.h"
#include "cluster/topology/protocol_upgrade.h"
#include "format/fields.h"
#include "graph/check.h"
#include "io/checkpoint_file.h"
#include "io/logging.h"
#include "io/posix_file_system.h"

namespace spantree {
namespace {

constexpr const char* kIdentityFileName = "identity";
// A program of version 1 would copy the origin of one file into all files that it writes. One of
// version 2 would ignore an interrupted recovery, and let one generation replace another.
constexpr const char* kFormatField = "format version 3";
constexpr std::array kReadableFormatFields = {"format version 1", "format version 2", kFormatField};
constexpr std::string_view kClusterNamePrefix = "cluster name ";
constexpr std::string_view kAddressPrefix = "address ";
constexpr std::string_view kProtocolPrefix = "protocol version ";

[[noreturn]] void ThrowMismatch(const std::filesystem::path& directory, std::string_view prefix,
                                std::string_view stored_value, std::string_view own_value) {
  throw InputError(fmt::format("data directory {0} has {1}{2}, but this process has {1}{3}",
                               directory.native(), prefix, stored_value, own_value));
}

struct IdentityFile {
  NodeIdentity identity;
  bool has_current_format = false;
};

// Returns nullopt if the file is absent or damaged.
std::optional<IdentityFile> ReadIdentityFile(const std::filesystem::path& directory) {
  const std::unique_ptr<FileSystem> file_system = OpenPosixFileSystem(directory);
  try {
    const auto reader = CheckpointReader::Open(*file_system, kIdentityFileName);
    if (!reader) return std::nullopt;
    const auto read_field = [&](std::string_view prefix) {
      const std::string field = reader->ReadBlock().value_or("");
      return field.starts_with(prefix) ? field.substr(prefix.size()) : field;
    };
    const std::string format = read_field("");
    if (format.empty()) return std::nullopt;
    if (std::ranges::count(kReadableFormatFields, format) == 0) {
      ThrowMismatch(directory, "", format, kFormatField);
    }
    NodeIdentity identity{read_field(kClusterNamePrefix), read_field(kAddressPrefix)};
    if (const std::string version = read_field(kProtocolPrefix); !version.empty()) {
      identity.protocol_version = ParseUnsigned("the protocol version", version);
    }
    return IdentityFile{std::move(identity), format == kFormatField};
  } catch (const IoError& error) {
    // A node with a damaged disk must start, so that it can be repaired from its peers.
    WriteLogLine(Severity::kWarning, {kFirstTemporaryId, ServiceKind::kGateway},
                 fmt::format("ignoring the identity file: {}", error.what()));
    return std::nullopt;
  }
}

void WriteIdentityFile(const std::filesystem::path& directory, const NodeIdentity& identity) {
  WriteCheckpoint(*OpenPosixFileSystem(directory), kIdentityFileName, {},
                  [&](const BlockSink& sink) {
                    sink(kFormatField);
                    sink(std::string(kClusterNamePrefix) + identity.cluster_name);
                    sink(std::string(kAddressPrefix) + identity.address);
                    sink(fmt::format("{}{}", kProtocolPrefix, identity.protocol_version));
                  });
}

// The map has the version too, in case that the identity is damaged.
uint32_t FindProtocolVersion(const std::filesystem::path& directory,
                             const std::optional<IdentityFile>& file) {
  // An identity without other files may be left from an earlier cluster, and protects nothing.
  uint32_t version = file && HasClusterData(directory) ? file->identity.protocol_version
                                                       : kFirstNegotiatedProtocol;
  const std::optional<Membership> membership = ReadStoredMembership(directory);
  if (membership) version = std::max(version, GetProtocolVersion(membership->placement));
  // The directory of a node that has not joined suits every program.
  if (membership || version > kFirstNegotiatedProtocol) {
    CheckProtocolSupport(fmt::format("data directory {}", directory.native()), version);
  }
  return version;
}

}  // namespace

bool HasClusterData(const std::filesystem::path& data_directory) {
  return std::ranges::any_of(kServiceKinds, [&](ServiceKind kind) {
    const std::filesystem::path directory = data_directory / GetServiceName(kind);
    // A node that has not joined has only the gateway's directory.
    return std::filesystem::exists(directory) &&
           (kind != ServiceKind::kGateway || ReadMembership(*OpenPosixFileSystem(directory)));
  });
}

uint32_t ReadProtocolVersion(const std::filesystem::path& directory) {
  return FindProtocolVersion(directory, ReadIdentityFile(directory));
}

void VerifyIdentity(const std::filesystem::path& directory, NodeIdentity identity) {
  const std::optional<IdentityFile> file = ReadIdentityFile(directory);
  identity.protocol_version =
      std::max(identity.protocol_version, FindProtocolVersion(directory, file));
  if (file && file->identity.cluster_name != identity.cluster_name) {
    ThrowMismatch(directory, kClusterNamePrefix, file->identity.cluster_name,
                  identity.cluster_name);
  }
  // A wrong address must not become the identity of a directory that has lost its own.
  const std::optional<std::string> address =
      file ? file->identity.address : ReadStoredAddress(directory);
  if (address && *address != identity.address) {
    ThrowMismatch(directory, kAddressPrefix, *address, identity.address);
  }
  if (!file || !file->has_current_format ||
      file->identity.protocol_version != identity.protocol_version) {
    WriteIdentityFile(directory, identity);
  }
}

std::optional<NodeIdentity> ReadIdentity(const std::filesystem::path& directory) {
  const std::optional<IdentityFile> file = ReadIdentityFile(directory);
  return file ? std::optional(file->identity) : std::nullopt;
}

void ChangeAddress(const std::filesystem::path& directory, const std::string& address) {
  const std::optional<NodeIdentity> identity = ReadIdentity(directory);
  if (identity && identity->address != address) {
    WriteIdentityFile(directory, {identity->cluster_name, address, identity->protocol_version});
  }
}

std::optional<Membership> ReadStoredMembership(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / GetServiceName(ServiceKind::kGateway);
  return std::filesystem::exists(path) ? ReadMembership(*OpenPosixFileSystem(path)) : std::nullopt;
}

std::optional<std::string> ReadStoredAddress(const std::filesystem::path& directory) {
  const std::optional<Membership> membership = ReadStoredMembership(directory);
  const wire::NodeInfo* entry =
      membership ? FindNode(membership->placement, membership->node) : nullptr;
  return entry != nullptr ? std::optional(FormatAddress(entry->address())) : std::nullopt;
}

}  // namespace spantree
