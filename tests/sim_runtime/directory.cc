#include "sim_runtime/directory.h"

#include <algorithm>

namespace spantree::sim {

void Inode::Sync() {
  for (const Modification& modification : unsynced_) Apply(modification, durable_);
  unsynced_.clear();
}

void Inode::DiscardUnsyncedChanges(bool stay_readable) {
  unsynced_.clear();
  if (!stay_readable) cached_ = durable_;
}

void Inode::FlipBit(uint64_t byte_offset, int bit_index) {
  const auto mask = static_cast<char>(1 << bit_index);
  durable_.at(byte_offset) ^= mask;
  if (byte_offset < cached_.size()) cached_[byte_offset] ^= mask;
}

std::string Inode::DrawSurvivingContent(PowerLossMode mode, Random& random) const {
  std::string content = durable_;
  if (mode == PowerLossMode::kDropUnsynced) return content;
  for (const Modification& modification : unsynced_) {
    if (random.DrawBool(0.3)) continue;
    if (modification.bytes && random.DrawBool()) {
      ApplyTorn(modification, random, content);
    } else {
      Apply(modification, content);
    }
  }
  return content;
}

void Inode::Apply(const Modification& modification, std::string& content) {
  if (!modification.bytes) return content.resize(modification.offset);
  const std::string& bytes = *modification.bytes;
  if (bytes.empty()) return;
  content.resize(std::max(content.size(), modification.offset + bytes.size()));
  std::ranges::copy(bytes, content.begin() + modification.offset);
}

// A prefix survives. The file size and a suffix may survive too, which leaves a hole.
void Inode::ApplyTorn(const Modification& write, Random& random, std::string& content) {
  const std::string& bytes = *write.bytes;
  const size_t prefix_end = random.DrawBetween(0, bytes.size());
  Apply({write.offset, bytes.substr(0, prefix_end)}, content);
  if (random.DrawBool()) return;
  content.resize(std::max(content.size(), write.offset + bytes.size()));
  if (random.DrawBool()) return;
  const size_t suffix_begin = random.DrawBetween(prefix_end, bytes.size());
  Apply({write.offset + suffix_begin, bytes.substr(suffix_begin)}, content);
}

void Inode::Record(Modification modification) {
  Apply(modification, cached_);
  unsynced_.push_back(std::move(modification));
}

Directory::Directory(const DirectoryImage& image, bool is_copy) {
  for (const auto& [name, content] : image) {
    cached_[name] = std::make_shared<Inode>(content, is_copy);
  }
  durable_ = cached_;
}

std::shared_ptr<Inode> Directory::Find(const std::string& name) const {
  const auto entry = cached_.find(name);
  return entry == cached_.end() ? nullptr : entry->second;
}

std::shared_ptr<Inode> Directory::Create(const std::string& name) {
  auto inode = std::make_shared<Inode>();
  Record({std::nullopt, name, inode});
  return inode;
}

void Directory::Sync() {
  durable_ = cached_;
  unsynced_.clear();
}

Directory Directory::DrawSurvivingDirectory(PowerLossMode mode, Random& random) const {
  Entries entries = durable_;
  for (const Modification& modification : unsynced_) {
    if (mode == PowerLossMode::kRandom && random.DrawBool()) Apply(modification, entries);
  }
  for (auto& [name, inode] : entries) {
    inode = std::make_shared<Inode>(inode->DrawSurvivingContent(mode, random), inode->is_copy());
  }
  Directory directory;
  directory.cached_ = directory.durable_ = entries;
  return directory;
}

void Directory::Apply(const Modification& modification, Entries& entries) {
  if (modification.old_name) {
    const auto entry = entries.find(*modification.old_name);
    if (entry != entries.end() && entry->second == modification.inode) entries.erase(entry);
  }
  if (modification.new_name) entries[*modification.new_name] = modification.inode;
}

void Directory::Record(Modification modification) {
  Apply(modification, cached_);
  unsynced_.push_back(std::move(modification));
}

}  // namespace spantree::sim
