#include "sim_runtime/disk.h"

#include <algorithm>
#include <utility>

#include "graph/check.h"

namespace spantree::sim {

class Disk::OpenInode final : public File {
 public:
  OpenInode(Disk& disk, uint64_t generation, std::shared_ptr<Inode> inode)
      : disk_(disk), generation_(generation), inode_(std::move(inode)) {}

  std::string Read(uint64_t offset, size_t byte_count) override {
    std::string bytes = inode_->content().substr(std::min(offset, GetSize()), byte_count);
    disk_.ChargeTransfer(bytes.size());
    return bytes;
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    disk_.BeginOperation(generation_);
    disk_.ChargeTransfer(bytes.size());
    const uint64_t max_size = GetSize() + disk_.GetFreeBytes();
    inode_->Write(offset, bytes.substr(0, max_size - std::min(offset, max_size)));
    if (offset + bytes.size() > max_size) throw IoError("write: No space left on device");
  }

  void Truncate(uint64_t byte_count) override {
    disk_.BeginOperation(generation_);
    inode_->Truncate(byte_count);
  }

  uint64_t GetSize() override { return inode_->content().size(); }

  // Only the comparison of a file with its own earlier identity is modelled.
  FileIdentity GetIdentity() override {
    return {.file = {inode_->is_copy() ? 2U : 1U}, .directory = {disk_.copy_count_ + 1}};
  }

  void Sync() override {
    disk_.BeginOperation(generation_);
    disk_.busy_time_ += disk_.options_.sync_latency;
    if (const auto failure = std::exchange(disk_.sync_failure_, std::nullopt)) {
      inode_->DiscardUnsyncedChanges(failure == SyncFailure::kDataStillCached);
      throw IoError("fdatasync: Input/output error");
    }
    inode_->Sync();
  }

 private:
  Disk& disk_;
  uint64_t generation_;
  std::shared_ptr<Inode> inode_;
};

class Disk::Mount final : public FileSystem {
 public:
  Mount(Disk& disk, ServiceKind service, std::shared_ptr<Directory> directory)
      : disk_(disk),
        service_(service),
        generation_(disk.generation_),
        directory_(std::move(directory)) {}

  std::shared_ptr<File> CreateFile(const std::string& name) override {
    disk_.BeginOperation(generation_);
    return std::make_shared<OpenInode>(disk_, generation_, directory_->Create(name));
  }

  std::shared_ptr<File> OpenFile(const std::string& name) override {
    std::shared_ptr<Inode> inode = directory_->Find(name);
    return inode ? std::make_shared<OpenInode>(disk_, generation_, std::move(inode)) : nullptr;
  }

  void RenameFile(const std::string& from, const std::string& to) override {
    disk_.BeginOperation(generation_);
    if (!directory_->Find(from)) throw IoError("rename " + from + ": No such file or directory");
    directory_->Rename(from, to);
  }

  void RemoveFile(const std::string& name) override {
    disk_.BeginOperation(generation_);
    directory_->Remove(name);
  }

  std::vector<std::string> ListFiles() override {
    std::vector<std::string> names;
    for (const auto& [name, inode] : directory_->entries()) names.push_back(name);
    return names;
  }

  void SyncDirectory() override {
    disk_.BeginOperation(generation_);
    disk_.busy_time_ += disk_.options_.sync_latency;
    directory_->Sync();
  }

  uint64_t GetFreeBytes() override { return disk_.GetFreeBytes(); }

  DiskActivity GetActivity() const override {
    const auto entry = disk_.stall_durations_.find(service_);
    return {entry == disk_.stall_durations_.end() ? Duration() : entry->second, disk_.busy_time_};
  }

 private:
  Disk& disk_;
  ServiceKind service_;
  uint64_t generation_;
  std::shared_ptr<Directory> directory_;
};

std::unique_ptr<FileSystem> Disk::OpenDirectory(ServiceKind service) {
  return std::make_unique<Mount>(*this, service, GetDirectory(service));
}

void Disk::LosePower(PowerLossMode mode) {
  for (auto& [service, directory] : directories_) {
    directory = std::make_shared<Directory>(directory->DrawSurvivingDirectory(mode, random_));
  }
  ++generation_;
  scheduled_power_loss_.reset();
  ++power_loss_count_;
}

void Disk::LosePowerAfter(uint64_t operation_count, PowerLossMode mode) {
  scheduled_power_loss_ = {operation_count_ + operation_count, mode};
}

void Disk::CancelScheduledFaults() {
  scheduled_power_loss_.reset();
  sync_failure_.reset();
}

DiskImage Disk::TakeSnapshot() const {
  DiskImage image;
  for (const auto& [service, directory] : directories_) {
    for (const auto& [name, inode] : directory->entries()) image[service][name] = inode->content();
  }
  return image;
}

void Disk::Restore(const DiskImage& image, RestoreMode mode) {
  copy_count_ = mode == RestoreMode::kFileCopy ? copy_count_ + 1 : 0;
  directories_.clear();
  for (const auto& [service, files] : image) {
    directories_[service] = std::make_shared<Directory>(files, mode == RestoreMode::kFileCopy);
  }
  ++generation_;
}

void Disk::FlipBit(ServiceKind service, const std::string& name, uint64_t byte_offset,
                   int bit_index) {
  const std::shared_ptr<Inode> inode = GetDirectory(service)->Find(name);
  SPANTREE_CHECK(inode && byte_offset < inode->GetDurableSize(), "name={} byte_offset={}", name,
                 byte_offset);
  inode->FlipBit(byte_offset, bit_index);
}

bool Disk::FlipRandomBit(ServiceKind service) {
  std::vector<Inode*> inodes;
  for (const auto& [name, inode] : GetDirectory(service)->entries()) {
    if (inode->GetDurableSize() > 0) inodes.push_back(inode.get());
  }
  if (inodes.empty()) return false;
  Inode* inode = random_.DrawElement(inodes);
  const uint64_t bit_offset = random_.DrawBelow(inode->GetDurableSize() * 8);
  inode->FlipBit(bit_offset / 8, static_cast<int>(bit_offset % 8));
  return true;
}

uint64_t Disk::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [service, directory] : directories_) {
    for (const auto& [name, inode] : directory->entries()) used_bytes += inode->content().size();
  }
  return used_bytes;
}

std::shared_ptr<Directory> Disk::GetDirectory(ServiceKind service) {
  std::shared_ptr<Directory>& directory = directories_[service];
  if (!directory) directory = std::make_shared<Directory>();
  return directory;
}

void Disk::BeginOperation(uint64_t generation) {
  if (generation != generation_) return;
  if (scheduled_power_loss_ && scheduled_power_loss_->operation_count == operation_count_) {
    LosePower(scheduled_power_loss_->mode);
  } else {
    ++operation_count_;
  }
}

void Disk::ChargeTransfer(uint64_t byte_count) {
  busy_time_ += Duration(byte_count * 1'000'000 / options_.bytes_per_second);
}

bool Disk::RecordBlockedCall(ServiceKind service, Duration duration) {
  const auto entry = stall_durations_.find(service);
  if (entry == stall_durations_.end()) return false;
  entry->second = std::max(entry->second, duration);
  return true;
}

uint64_t Disk::GetFreeBytes() const {
  return options_.capacity_bytes - std::min(options_.capacity_bytes, GetUsedBytes());
}

}  // namespace spantree::sim
