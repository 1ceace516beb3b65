// A file of a history that the cluster has left is kept for the operator, and is not loaded in
// another.
#pragma once

#include "io/file_system.h"

namespace spantree {

inline constexpr std::string_view kDivergedSuffix = ".diverged";

// `number` counts from 1.
inline std::string GetDivergedName(const std::string& name, int number) {
  return name + (number == 1 ? "" : '.' + std::to_string(number)) + std::string(kDivergedSuffix);
}

inline bool IsDivergedName(const std::string& file_name, const std::string& original_name) {
  return file_name.starts_with(original_name + '.') && file_name.ends_with(kDivergedSuffix);
}

// Blocking and durable. Returns the new name, which no earlier diverged file has.
inline std::string RenameDivergedFile(FileSystem& file_system, const std::string& name) {
  int number = 1;
  while (file_system.OpenFile(GetDivergedName(name, number))) ++number;
  std::string new_name = GetDivergedName(name, number);
  file_system.RenameFile(name, new_name);
  file_system.SyncDirectory();
  return new_name;
}

}  // namespace spantree
