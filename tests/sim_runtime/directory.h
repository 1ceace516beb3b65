// The state of simulated files and directories: what reads see, and what a power loss leaves.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim_runtime/random.h"

namespace spantree::sim {

enum class PowerLossMode : uint8_t {
  kDropUnsynced,  // Only synced data and synced directory entries survive.
  kRandom,        // Each unsynced operation survives, is torn or is undone independently.
};

// File contents by name.
using DirectoryImage = std::map<std::string, std::string>;

class Inode {
 public:
  explicit Inode(std::string content = {}, bool is_copy = false)
      : cached_(content), durable_(std::move(content)), is_copy_(is_copy) {}

  const std::string& content() const { return cached_; }
  bool is_copy() const { return is_copy_; }
  size_t GetDurableSize() const { return durable_.size(); }

  void Write(uint64_t offset, std::string_view bytes) { Record({offset, std::string(bytes)}); }
  void Truncate(uint64_t byte_count) { Record({byte_count, std::nullopt}); }
  void Sync();
  // The unsynced changes never become durable. Linux keeps them readable until it evicts them.
  void DiscardUnsyncedChanges(bool stay_readable);
  // `byte_offset` must be below GetDurableSize().
  void FlipBit(uint64_t byte_offset, int bit_index);
  std::string DrawSurvivingContent(PowerLossMode mode, Random& random) const;

 private:
  struct Modification {
    uint64_t offset = 0;
    std::optional<std::string> bytes;  // Absent: sets the size to `offset`.
  };

  static void Apply(const Modification& modification, std::string& content);
  static void ApplyTorn(const Modification& write, Random& random, std::string& content);
  void Record(Modification modification);

  std::string cached_;
  std::string durable_;
  bool is_copy_;
  std::vector<Modification> unsynced_;
};

class Directory {
 public:
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  explicit Directory(const DirectoryImage& image = {}, bool is_copy = false);

  const Entries& entries() const { return cached_; }
  // Returns null if the file does not exist.
  std::shared_ptr<Inode> Find(const std::string& name) const;

  std::shared_ptr<Inode> Create(const std::string& name);
  void Rename(const std::string& from, const std::string& to) { Record({from, to, Find(from)}); }
  void Remove(const std::string& name) { Record({name, std::nullopt, Find(name)}); }
  void Sync();
  Directory DrawSurvivingDirectory(PowerLossMode mode, Random& random) const;

 private:
  // Atomically unlinks `inode` from `old_name` and links it to `new_name`.
  struct Modification {
    std::optional<std::string> old_name;
    std::optional<std::string> new_name;
    std::shared_ptr<Inode> inode;
  };

  static void Apply(const Modification& modification, Entries& entries);
  void Record(Modification modification);

  Entries cached_;
  Entries durable_;
  std::vector<Modification> unsynced_;
};

}  // namespace spantree::sim
