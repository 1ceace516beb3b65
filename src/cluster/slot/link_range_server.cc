#include "cluster/slot/link_range_server.h"

#include "cluster/member/checkpointer.h"
#include "graph/array_codec.h"
#include "io/checksum.h"
#include "io/disk_task.h"

namespace spantree {
namespace {

constexpr size_t kMaxTransferCount = 16;
constexpr Duration kTransferTimeout = std::chrono::seconds(30);
// A page ends with the block that reaches either limit.
constexpr size_t kMaxPageBytes = 1 << 20;
constexpr size_t kMaxScannedBytes = 16 << 20;

std::shared_ptr<CheckpointReader> OpenCheckpoint(FileSystem& files, const std::string& name,
                                                 const Witness& witness, Version min_version) {
  std::shared_ptr<CheckpointReader> reader = CheckpointReader::Open(files, name);
  if (reader && IsInHistory(witness, *reader) && reader->header().version >= min_version) {
    return reader;
  }
  throw IoError(fmt::format("there is no {} at version {} or later", name, min_version));
}

wire::LinkRangeReply ReadLinks(CheckpointReader& reader, const wire::LinkRangeRequest& request) {
  wire::LinkRangeReply page;
  page.set_version(reader.header().version.value);
  size_t scanned_bytes = 0;
  while (page.links().size() < kMaxPageBytes && scanned_bytes < kMaxScannedBytes) {
    const std::optional<std::string> block = reader.ReadBlock();
    page.set_is_last(!block);
    if (!block) break;
    scanned_bytes += block->size();
    std::vector<Link> links = DecodeArray<Link>(*block);
    std::erase_if(links, [&](const Link& link) {
      const uint64_t hash = GetSlotHash(link.id);
      return hash < request.first_hash() || hash >= request.end_hash();
    });
    page.mutable_links()->append(AsBytes(links));
  }
  page.set_checksum(ComputeChecksum(page.links()));
  return page;
}

}  // namespace

void LinkRangeServer::HandleRequest(const Caller& caller, const wire::LinkRangeRequest& request) {
  const auto entry = transfers_.find(request.transfer_id());
  if (entry != transfers_.end()) {
    Transfer& transfer = entry->second;
    if (!transfer.page) {
      return member_.rpc().ReplyWithError(caller, {wire::OVERLOADED, "the page is being read"});
    }
    if (request.page_index() == transfer.page_index) return SendPage(caller, transfer);
    if (request.page_index() == transfer.page_index + 1 && transfer.reader) {
      return ReadPage(caller, request);
    }
  } else if (request.page_index() == 0) {
    if (transfers_.size() == kMaxTransferCount) {
      std::erase_if(transfers_,
                    [](const auto& each) { return each.second.page && !each.second.reader; });
    }
    if (transfers_.size() < kMaxTransferCount) return ReadPage(caller, request);
    return member_.rpc().ReplyWithError(
        caller, {wire::OVERLOADED, fmt::format("{} transfers are open", kMaxTransferCount)});
  }
  member_.rpc().ReplyWithError(
      caller, {wire::NOT_FOUND, fmt::format("transfer {} has no page {}", request.transfer_id(),
                                            request.page_index())});
}

void LinkRangeServer::ReadPage(const Caller& caller, const wire::LinkRangeRequest& request) {
  Transfer& transfer = transfers_[request.transfer_id()];
  transfer.page.reset();
  RunDiskTask<Transfer>(
      member_.runtime(), wire::NOT_FOUND,
      [&files = member_.runtime().GetFileSystem(), &witness = member_.witness(), request,
       name = GetSlotCheckpointName(member_.placement(), Slot(request.slot())),
       reader = transfer.reader] {
        Transfer next{reader, request.page_index()};
        if (!reader)
          next.reader = OpenCheckpoint(files, name, witness, Version(request.min_version()));
        next.page = ReadLinks(*next.reader, request);
        if ((*next.page)->is_last()) next.reader.reset();
        return next;
      },
      [this, caller, &transfer, page_index = request.page_index()](Result<Transfer> next) {
        transfer = next ? std::move(*next) : Transfer{nullptr, page_index, next.error()};
        SendPage(caller, transfer);
      });
}

void LinkRangeServer::SendPage(const Caller& caller, Transfer& transfer) {
  transfer.last_use_time = member_.runtime().GetTime();
  const Result<wire::LinkRangeReply>& page = transfer.page.value();
  if (!page) return member_.rpc().ReplyWithError(caller, page.error());
  wire::Message reply;
  *reply.mutable_cluster()->mutable_link_range_reply() = *page;
  member_.rpc().Reply(caller, std::move(reply));
}

void LinkRangeServer::ExpireTransfers() {
  std::erase_if(transfers_, [now = member_.runtime().GetTime()](const auto& entry) {
    return entry.second.page && now - entry.second.last_use_time > kTransferTimeout;
  });
}

}  // namespace spantree
