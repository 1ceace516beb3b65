#include "server/removal_confirmation.h"

#include <future>

#include "cluster/control/join_protocol.h"
#include "io/logging.h"
#include "raft/history.h"

namespace spantree {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
constexpr Duration kRequestInterval = std::chrono::milliseconds(100);

class RemovalConfirmer : public Service {
 public:
  // `on_commit` runs once.
  RemovalConfirmer(Runtime& runtime, wire::LogMembers members, Task on_commit)
      : rpc_(runtime), members_(std::move(members)), on_commit_(std::move(on_commit)) {
    SendRequests();
  }

  void HandleMessage(Address /*sender*/, wire::Message message) override {
    rpc_.HandleReply(message);
  }

 private:
  // The leader answers only the requests that arrive after the commit.
  void SendRequests() {
    wire::Message request;
    AddMembership(request).mutable_removal_confirmation()->set_node(
        rpc_.runtime().GetAddress().node);
    for (const NodeId voter : members_.voters()) {
      rpc_.Call({voter, ServiceKind::kLog}, request, kConfirmationTimeout,
                [this](const Result<wire::Message>& reply) {
                  if (reply && !reply->log().has_redirect() && on_commit_)
                    std::exchange(on_commit_, nullptr)();
                });
    }
    rpc_.runtime().Schedule(kRequestInterval, [this] { SendRequests(); });
  }

  Rpc rpc_;
  const wire::LogMembers members_;
  Task on_commit_;
};

}  // namespace

void RepeatRemovalConfirmation(NodeRuntimeOptions options, const Membership& membership) try {
  // Peers of another cluster or generation, which can use the same node id, refuse the connection.
  options.node = membership.node;
  options.cluster_id = membership.placement.cluster_id();
  options.get_generation_id = [id = GetGenerationId(membership.history)] { return id; };
  for (const wire::NodeInfo& node : membership.placement.nodes()) {
    options.peers->AddAddress(node.id(), ToHostPort(node.address()));
  }
  std::promise<void> commit_promise;
  const std::future<void> commit_future = commit_promise.get_future();
  const NodeRuntime runtime(std::move(options), {ServiceKind::kGateway}, [&](Runtime& runtime) {
    return std::make_unique<RemovalConfirmer>(runtime, membership.placement.log_members(),
                                              [&] { commit_promise.set_value(); });
  });
  commit_future.wait_for(kConfirmationTimeout);
} catch (const std::runtime_error& error) {
  // Another node can have taken over the peer port. The exit status must still be that of a
  // removal.
  WriteLogLine(Severity::kWarning, {membership.node, ServiceKind::kGateway},
               fmt::format("cannot confirm this node's removal: {}", error.what()));
}

}  // namespace spantree
