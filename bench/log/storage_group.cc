#include "storage_group.h"

#include "log/packed_updates.h"

namespace spantree::log_benchmark {
namespace {

class StorageService : public Service {
 public:
  StorageService(Runtime& runtime, const Config& config)
      : rpc_(runtime),
        exchange_(rpc_, monitor_, config.relay),
        file_(runtime.GetFileSystem().CreateFile("payloads")) {}

  void HandleMessage(Address sender, wire::Message message) override {
    const Caller caller{sender, message.request_id()};
    if (rpc_.HandleReply(message) || exchange_.HandleMessage(caller, *message.mutable_log()))
      return;
    exchange_.resolver().ResolveMessage(
        sender, std::move(message), [this, caller](Result<wire::Message> resolved) {
          if (!resolved) return rpc_.ReplyWithError(caller, resolved.error());
          unwritten_bytes_ += resolved->log().proposal().write().encoded_updates();
          callers_.push_back(caller);
          StartWrite();
        });
  }

 private:
  void StartWrite() {
    if (callers_.empty() || std::exchange(is_writing_, true)) return;
    rpc_.runtime().RunInBackground(
        Lane::kUrgentDisk,
        [file = file_, bytes = std::exchange(unwritten_bytes_, {})] {
          file->Write(file->GetSize(), bytes);
          file->Sync();
        },
        [this, callers = std::exchange(callers_, {})] {
          for (const Caller& caller : callers) rpc_.Reply(caller, {});
          is_writing_ = false;
          StartWrite();
        });
  }

  Rpc rpc_;
  FailureMonitor monitor_{rpc_.runtime().GetAddress().node, {}};  // Idle, so it knows no node.
  PayloadExchange exchange_;
  const std::shared_ptr<File> file_;
  std::string unwritten_bytes_;
  std::vector<Caller> callers_;
  bool is_writing_ = false;
};

}  // namespace

std::unique_ptr<Service> CreateStorageService(Runtime& runtime, const Config& config) {
  return std::make_unique<StorageService>(runtime, config);
}

// A descriptor is a put whose link id is the stream, and whose sites are its size and a holder.
void StorePayload(Rpc& rpc, PayloadExchange& exchange, const Config& config, NodeId group,
                  WriteRequest request, const std::function<void(WriteRequest)>& callback) {
  const std::vector<NodeId> nodes = config.ListStorageGroup(group);
  const wire::StreamRange range =
      exchange.CreateStream(PackUpdates(std::move(request.encoded_updates)));
  exchange.SendStream(
      range, {MakeRelayGroup(ServiceKind::kShard, nodes, nodes.size()),
              MakeRelayGroup(ServiceKind::kGateway, config.ListReaders(), config.reader_count)});
  wire::Message message;
  message.mutable_log()->mutable_proposal()->mutable_write();
  *message.mutable_log()->mutable_proposal()->mutable_reference() = range;
  const auto missing_count = std::make_shared<size_t>(nodes.size() / 2 + 1);
  for (const NodeId node : nodes) {
    rpc.Call({node, ServiceKind::kShard}, message, std::chrono::seconds(4),
             [=](const Result<wire::Message>& reply) {
               if (!reply || --*missing_count != 0) return;
               const Update descriptor = Update::MakePut(
                   {LinkId(range.stream()), SiteId(range.byte_count()), SiteId(node)});
               callback({.update_count = 1, .encoded_updates = EncodeUpdates({&descriptor, 1})});
             });
  }
}

void LoadPayloads(PayloadExchange& exchange, const std::vector<UpdateRecord>& records,
                  const std::function<void(bool)>& callback) {
  const auto open_count = std::make_shared<size_t>(records.size());
  const auto is_complete = std::make_shared<bool>(true);
  for (const UpdateRecord& record : records) {
    const Link descriptor = DecodeUpdates(record.encoded_updates).at(0).link;
    wire::Message message;
    wire::StreamRange& range =
        *message.mutable_log()->mutable_read_reply()->add_updates()->mutable_reference();
    range.set_stream(descriptor.id.value);
    range.set_byte_count(descriptor.site_a.value);
    exchange.resolver().ResolveMessage(
        {static_cast<NodeId>(descriptor.site_b.value), ServiceKind::kShard}, std::move(message),
        [=](const Result<wire::Message>& resolved) {
          *is_complete &=
              resolved &&
              !UnpackUpdates(resolved->log().read_reply().updates(0).encoded_updates()).empty();
          if (--*open_count == 0) callback(*is_complete);
        });
  }
}

}  // namespace spantree::log_benchmark
