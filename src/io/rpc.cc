#include "io/rpc.h"

#include <fmt/format.h>

namespace spantree {
namespace {

constexpr Duration kTimeoutExtension = std::chrono::milliseconds(100);

}  // namespace

wire::Error EncodeWireError(const Error& error) {
  wire::Error encoded;
  encoded.set_code(error.code);
  encoded.set_message(error.message);
  if (error.is_size_refusal) encoded.set_is_size_refusal(*error.is_size_refusal);
  return encoded;
}

Error DecodeWireError(const wire::Error& encoded) {
  Error error{encoded.code(), encoded.message()};
  if (encoded.has_is_size_refusal()) error.is_size_refusal = encoded.is_size_refusal();
  return error;
}

wire::Message MakeErrorMessage(const Error& error) {
  wire::Message message;
  *message.mutable_error() = EncodeWireError(error);
  return message;
}

Address Rpc::ChooseFirstHop(Address destination, const wire::Message& request) const {
  if (!choose_forwarder_ || destination.service != ServiceKind::kLog ||
      destination.node == runtime_.GetAddress().node) {
    return destination;
  }
  return choose_forwarder_(request).value_or(destination);
}

void Rpc::Send(Address destination, wire::Message request) {
  const Address first_hop = ChooseFirstHop(destination, request);
  if (first_hop != destination) request.set_forward_to(destination.node);
  runtime_.Send(first_hop, std::move(request));
}

void Rpc::Call(Address destination, wire::Message request, Duration timeout,
               Callback<wire::Message> callback, Duration max_timeout) {
  const uint64_t request_id = ++next_request_id_;
  request.set_request_id(request_id);
  callbacks_.emplace(request_id, std::move(callback));
  Send(destination, std::move(request));
  runtime_.Schedule(timeout, std::bind_front(&Rpc::ExpireCall, this, request_id, destination,
                                             timeout, max_timeout));
}

void Rpc::ExpireCall(uint64_t request_id, Address destination, Duration timeout,
                     Duration max_timeout) {
  if (!callbacks_.contains(request_id)) return;
  if (timeout < max_timeout && IsTransferring(destination)) {
    const Duration extension = std::min(kTimeoutExtension, max_timeout - timeout);
    return runtime_.Schedule(extension,
                             std::bind_front(&Rpc::ExpireCall, this, request_id, destination,
                                             timeout + extension, max_timeout));
  }
  Complete(request_id, Error{wire::TIMEOUT, fmt::format("node {} did not reply within {} ms",
                                                        destination.node, timeout.count() / 1000)});
}

bool Rpc::IsTransferring(Address peer, Duration max_age) const {
  const auto entry = progress_times_.find(peer);
  return entry != progress_times_.end() && runtime_.GetTime() - entry->second <= max_age;
}

void Rpc::RecordProgress(const wire::TransferProgress& progress) {
  const Address peer{progress.node(), static_cast<ServiceKind>(progress.service())};
  last_progress_time_ = progress_times_[peer] = runtime_.GetTime();
  if (progress.is_acknowledgement()) return;
  wire::Message message;
  wire::TransferProgress& acknowledgement = *message.mutable_transfer_progress();
  acknowledgement.set_node(runtime_.GetAddress().node);
  acknowledgement.set_service(static_cast<uint32_t>(runtime_.GetAddress().service));
  acknowledgement.set_is_acknowledgement(true);
  runtime_.Send(peer, std::move(message));
}

void Rpc::Reply(const Caller& caller, wire::Message reply) {
  reply.set_reply_to(caller.request_id);
  runtime_.Send(caller.address, std::move(reply));
}

void Rpc::ReplyWithError(const Caller& caller, const Error& error) {
  Reply(caller, MakeErrorMessage(error));
}

bool Rpc::HandleReply(wire::Message& message) {
  if (message.has_transfer_progress()) {
    RecordProgress(message.transfer_progress());
    return true;
  }
  const uint64_t request_id = message.reply_to();
  if (request_id == 0) return false;
  if (message.has_error()) {
    Complete(request_id, DecodeWireError(message.error()));
  } else {
    Complete(request_id, std::move(message));
  }
  return true;
}

void Rpc::Complete(uint64_t request_id, Result<wire::Message> result) {
  const auto entry = callbacks_.find(request_id);
  if (entry == callbacks_.end()) return;
  const Callback<wire::Message> callback = std::move(entry->second);
  callbacks_.erase(entry);
  callback(std::move(result));
}

}  // namespace spantree
