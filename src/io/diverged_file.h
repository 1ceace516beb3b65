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

// Blocking and durable. Returns the new name, which no earlier diverged file has.
inline std::string RenameDivergedFile(FileSystem& file_system, const std::string& name) {
  int number = 1;
  while (file_system.OpenFile(GetDivergedName(name, number))) ++number;
  std::string new_name = GetDivergedName(name, number);
  file_system.RenameFile(name, new_name);
  file_system.SyncDirectory();
  return new_name;
}

// Like RenameDivergedFile, but with FileSystem::LinkFile. A repetition adds no name.
inline void LinkDivergedFile(FileSystem& file_system, const std::string& name) {
  int number = 1;
  while (!file_system.LinkFile(name, GetDivergedName(name, number))) ++number;
  file_system.SyncDirectory();
}

}  // namespace spantree
