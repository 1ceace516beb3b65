// Keeps a node's resume tokens in a memory file system, which outlives the process but is part of
// no disk image or backup.
#pragma once

#include <filesystem>

#include "io/file_descriptor.h"
#include "raft/resume_token.h"

namespace spantree {

// $RUNTIME_DIRECTORY, which systemd sets, or else a directory of this user in /dev/shm.
std::filesystem::path GetResumeTokenDirectory();

class ResumeTokenFile : public ResumeTokenStore {
 public:
  // Creates `directory` if it is missing. Throws IoError unless that is on a tmpfs and only this
  // user can write to it, or if another process has the node's file open.
  ResumeTokenFile(const std::filesystem::path& directory, uint64_t cluster_id,
                  std::string_view peer_address);

  HostTokens LoadTokens() override;
  void StoreTokens(const HostTokens& tokens) override;

 private:
  const std::filesystem::path path_;
  const FileDescriptor file_;
  // A checkpoint of a container can carry its tmpfs to another boot or machine.
  const uint64_t boot_id_hash_;
};

}  // namespace spantree
