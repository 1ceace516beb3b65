// A file of a history that the cluster has left is kept for the operator, and never loaded.
#pragma once

#include "io/file_system.h"

namespace spantree {

inline constexpr std::string_view kDivergedSuffix = ".diverged";

// Blocking and durable. Returns the new name, which no earlier diverged file has.
inline std::string RenameDivergedFile(FileSystem& file_system, const std::string& name) {
  std::string new_name = name + std::string(kDivergedSuffix);
  for (int number = 2; file_system.OpenFile(new_name); ++number) {
    new_name = name + '.' + std::to_string(number).append(kDivergedSuffix);
  }
  file_system.RenameFile(name, new_name);
  file_system.SyncDirectory();
  return new_name;
}

}  // namespace spantree
