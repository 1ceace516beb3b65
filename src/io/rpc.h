// Requests and replies on top of Runtime::Send. One instance per service.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "io/result.h"
#include "io/runtime.h"

namespace spantree {

// Ends a call whose request or reply was lost on a connection that stays saturated.
inline constexpr Duration kMaxTransferTimeout = std::chrono::minutes(2);

// Identifies a received request, so that it can be answered later.
struct Caller {
  Address address;
  uint64_t request_id = 0;
};

wire::Error EncodeWireError(const Error& error);
Error DecodeWireError(const wire::Error& encoded);
wire::Message MakeErrorMessage(const Error& error);

class Rpc {
 public:
  explicit Rpc(Runtime& runtime) : runtime_(runtime), next_request_id_(runtime.GetRandom() >> 1) {}

  Runtime& runtime() const { return runtime_; }

  // Returns the gateway that is to forward a request to a log member, or nullopt to send it there.
  using ForwarderChooser = std::function<std::optional<Address>(const wire::Message&)>;
  void SetForwarderChooser(ForwarderChooser chooser) { choose_forwarder_ = std::move(chooser); }

  // The forwarder of `request`, or else `destination`.
  Address ChooseFirstHop(Address destination, const wire::Message& request) const;
  // Runtime::Send, through a forwarder if one is chosen.
  void Send(Address destination, wire::Message request);
  // Sends `request` once. `callback` gets the reply, the error that it carries, or TIMEOUT.
  // While IsTransferring(destination), `timeout` is extended up to `max_timeout`, since the request
  // or the reply may be the message in transfer or be queued behind it.
  void Call(Address destination, wire::Message request, Duration timeout,
            Callback<wire::Message> callback, Duration max_timeout = kMaxTransferTimeout);
  void Reply(const Caller& caller, wire::Message reply);
  void ReplyWithError(const Caller& caller, const Error& error);

  // Returns true if `message` is a reply or a progress report, which is then consumed.
  bool HandleReply(wire::Message& message);

  // Whether a slow transfer to or from `peer` has made progress within `max_age`.
  bool IsTransferring(Address peer, Duration max_age = std::chrono::milliseconds(500)) const;
  // When a slow transfer to or from any peer has last made progress.
  std::optional<TimePoint> last_progress_time() const { return last_progress_time_; }

 private:
  void RecordProgress(const wire::TransferProgress& progress);
  void ExpireCall(uint64_t request_id, Address destination, Duration timeout, Duration max_timeout);
  void Complete(uint64_t request_id, Result<wire::Message> result);

  Runtime& runtime_;
  ForwarderChooser choose_forwarder_;
  uint64_t next_request_id_;  // Starts at random, so that replies to a previous boot match nothing.
  boost::unordered_flat_map<uint64_t, Callback<wire::Message>> callbacks_;
  std::map<Address, TimePoint> progress_times_;
  std::optional<TimePoint> last_progress_time_;
};

}  // namespace spantree
