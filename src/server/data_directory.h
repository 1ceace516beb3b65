// Guards against two processes in one data directory, and against the directory of another node.
#pragma once

#include <filesystem>

#include "cluster/control/membership_file.h"
#include "io/directory_lock.h"
#include "io/protocol_version.h"
#include "io/runtime.h"

namespace spantree {

struct NodeIdentity {
  std::string cluster_name;
  std::string address;  // The advertised host and peer port.
  uint32_t protocol_version = kFirstNegotiatedProtocol;
};

// True if a member of a cluster has stored its map or run its services in `data_directory`.
bool HasClusterData(const std::filesystem::path& data_directory);

// The protocol version of the files in `directory`. Throws InputError if this program does not
// support it.
uint32_t ReadProtocolVersion(const std::filesystem::path& directory);

// Records `identity` in a new directory, and raises the protocol version of any to that of
// `identity`. Throws InputError if `directory` has another identity, or an unsupported version.
void VerifyIdentity(const std::filesystem::path& directory, NodeIdentity identity);
// Returns nullopt if the file is absent or damaged. Throws InputError for a later format version.
std::optional<NodeIdentity> ReadIdentity(const std::filesystem::path& directory);
// Replaces the address in the identity, if `directory` has one.
void ChangeAddress(const std::filesystem::path& directory, const std::string& address);

// Like ReadMembership, but it creates no directory.
std::optional<Membership> ReadStoredMembership(const std::filesystem::path& directory);
// The node's address in its stored map, unless it has no map or has been removed.
std::optional<std::string> ReadStoredAddress(const std::filesystem::path& directory);

}  // namespace spantree
