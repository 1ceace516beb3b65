#include "cluster/member/slot_download.h"

#include "graph/array_codec.h"
#include "graph/net_updates.h"
#include "io/disk_task.h"

namespace spantree {
namespace {

// The timeout of a page doubles with each attempt.
constexpr int kMaxPageTimeoutCount = 4;

}  // namespace

SlotDownload::SlotDownload(Member& member, Slot slot, Version min_version,
                           Callback<CheckpointHeader> callback)
    : member_(member),
      slot_(slot),
      name_(GetSlotCheckpointName(member.placement(), slot)),
      callback_(std::move(callback)) {
  request_.set_min_version(min_version.value);
  std::vector<Address> peers;
  for (const NodeId node : FindSlotReplicas(member.placement(), slot).nodes()) {
    peers.push_back({node, ServiceKind::kShard});
  }
  std::erase(peers, member.runtime().GetAddress());
  copy_.emplace(member.rpc(), peers, name_, CheckpointHeader{Epoch(0), min_version},
                [this](const Result<CheckpointHeader>& header) {
                  if (header || header.error().code != wire::NOT_FOUND)
                    return FinishDownload(header);
                  last_error_ = header.error();
                  StartRange(slot_.first_hash());
                });
}

void SlotDownload::StartRange(uint64_t first_hash) {
  if (first_hash == slot_.end_hash()) return ReadLog(*range_versions_.begin());
  request_.set_first_hash(first_hash);
  complete_page_count_ = pages_.size();
  sources_ = ListRangeSources(member_.placement().slots(), first_hash, member_.node());
  std::erase_if(sources_, [this](const RangeSource& source) { return source.slot == slot_; });
  std::ranges::stable_partition(
      sources_, [this](const RangeSource& source) { return source.node == member_.node(); });
  StartNextSource();
}

void SlotDownload::StartNextSource() {
  if (sources_.empty()) return FinishDownload(last_error_);
  pages_.resize(complete_page_count_);
  request_.set_transfer_id(member_.runtime().GetRandom());
  request_.set_slot(sources_.front().slot.value);
  request_.set_end_hash(std::min(slot_.end_hash(), sources_.front().slot.end_hash()));
  request_.set_page_index(0);
  RequestPage(0);
}

void SlotDownload::RequestPage(int timeout_count) {
  wire::Message message;
  *message.mutable_cluster()->mutable_link_range_request() = request_;
  const NodeId node = sources_.front().node;
  const Timeouts& timeouts = member_.options().timeouts;
  member_.rpc().Call(
      {node, ServiceKind::kShard}, std::move(message),
      timeouts.failure_timeout * (2 << timeout_count),
      lifetime_.Guard([this, node, timeout_count, &timeouts](Result<wire::Message> reply) {
        if (reply) return AddPage(*reply->mutable_cluster()->mutable_link_range_reply());
        last_error_ = {wire::NOT_FOUND, fmt::format("node {}: {}", node, reply.error().message)};
        if (reply.error().code == wire::OVERLOADED) {
          return member_.runtime().Schedule(timeouts.probe_interval,
                                            lifetime_.Guard([this] { RequestPage(0); }));
        }
        if (reply.error().code == wire::TIMEOUT && timeout_count < kMaxPageTimeoutCount &&
            !member_.failure_monitor().IsFailed(node)) {
          return RequestPage(timeout_count + 1);
        }
        sources_.erase(sources_.begin());
        StartNextSource();
      }));
}

void SlotDownload::AddPage(wire::LinkRangeReply& page) {
  pages_.push_back(std::move(*page.mutable_links()));
  if (page.is_last()) {
    range_versions_.emplace(page.version());
    return StartRange(request_.end_hash());
  }
  request_.set_page_index(request_.page_index() + 1);
  RequestPage(0);
}

void SlotDownload::ReadLog(Version after_version) {
  const Version version = *range_versions_.rbegin();
  if (after_version == version) return WriteFile();
  const ReadRequest request{
      .after_version = after_version, .through_version = version, .filter = slot_};
  member_.log().Read(request, lifetime_.Guard([this, after_version](Result<ReadResult> records) {
    if (!records && records.error().code == wire::HISTORY_TRUNCATED) {
      return FinishDownload(records.error());
    }
    if (!records || records->updates.empty()) return ReadLog(after_version);
    for (UpdateRecord& record : records->updates) {
      encoded_updates_.push_back(std::move(record.encoded_updates));
    }
    ReadLog(records->updates.back().version);
  }));
}

void SlotDownload::WriteFile() {
  const std::optional<wire::History> history = member_.GetOwnHistory();
  if (!history) return FinishDownload(Error{wire::NOT_FOUND, "the node has left its history"});
  auto write_blocks =
      [pages = std::move(pages_), encoded_updates = std::move(encoded_updates_),
       block_size = member_.options().links_per_checkpoint_block](const BlockSink& sink) mutable {
        const auto write_links = [&](std::span<const Link> links) {
          for (size_t offset = 0; offset < links.size(); offset += block_size) {
            sink(AsBytes(links.subspan(offset, std::min(block_size, links.size() - offset))));
          }
        };
        NetUpdates updates;
        for (std::string& encoded : encoded_updates) {
          updates.AddUpdates(DecodeUpdates(std::exchange(encoded, {})));
        }
        for (std::string& page : pages) {
          std::vector<Link> links = DecodeArray<Link>(std::exchange(page, {}));
          updates.FilterLinks(links);
          write_links(links);
        }
        write_links(updates.ListPutLinks());
      };
  RunDiskTask<CheckpointHeader>(
      member_.runtime(), wire::DISK_FULL,
      [&files = member_.runtime().GetFileSystem(), name = name_, history,
       header = CheckpointHeader{Epoch(0), *range_versions_.rbegin()},
       write_blocks = std::move(write_blocks)]() mutable {
        WriteCheckpoint(files, name, header, std::move(write_blocks), *history);
        return header;
      },
      lifetime_.Guard(std::bind_front(&SlotDownload::FinishDownload, this)));
}

void SlotDownload::FinishDownload(const Result<CheckpointHeader>& result) {
  std::exchange(callback_, nullptr)(result);
}

}  // namespace spantree
