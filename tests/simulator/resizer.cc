#include "simulator/resizer.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using Request = wire::AdminRequest;

constexpr NodeId kMaxMachineCount = 24;

}  // namespace

void Resizer::Start() {
  max_interval_ = random_.DrawElement({700ms, 2500ms, 6000ms});
  addition_probability_ = random_.DrawElement({0.3, 0.5, 0.7});
  fixed_roles_probability_ = random_.DrawElement({0.0, 0.5});
  ScheduleNextChange();
}

void Resizer::ScheduleNextChange() {
  cluster_.world().Schedule(random_.DrawDuration({}, max_interval_), [this] {
    if (is_stopped_) return;
    if (random_.DrawBool(addition_probability_)) {
      AddNode();
    } else {
      ChangeNodes(random_.DrawElement(
          {Request::REMOVE, Request::REMOVE, Request::DRAIN, Request::SET_ROLES}));
    }
    ScheduleNextChange();
  });
}

std::optional<NodeRoles> Resizer::DrawFixedRoles() {
  if (!random_.DrawBool(fixed_roles_probability_)) return std::nullopt;
  return NodeRoles{random_.DrawBool(), random_.DrawBool(), random_.DrawBool()};
}

void Resizer::AddNode() {
  if (cluster_.IsNodeJoining() || cluster_.GetNodeCount() >= kMaxMachineCount) return;
  const NodeId node = cluster_.StartNewNode(DrawFixedRoles());
  cluster_.Trace("RESIZE: node {} starts to join", node);
  ++cluster_.counters()["resize.ADD"];
  on_new_machine_(node);
}

void Resizer::ChangeNodes(Request::Action action) {
  Request request;
  request.set_action(action);
  do {
    request.add_nodes(monitor_.DrawTarget());
  } while (random_.DrawBool(0.3));
  if (const std::optional<NodeRoles> roles = DrawFixedRoles()) {
    wire::NodeInfo node;
    SetRoles(node, *roles);
    request.set_role_mask(node.role_mask());
  }
  ++open_request_count_;
  cluster_.Call<wire::NodeList>(
      cluster_.DrawNode(),
      [request](Node& node, auto respond) {
        node.GetApi().AdministerNodes(request, std::move(respond));
      },
      [this, request](const Result<wire::NodeList>& list) {
        --open_request_count_;
        const std::string name = fmt::format("resize.{}.{}", Request::Action_Name(request.action()),
                                             list ? "ok" : wire::ErrorCode_Name(list.error().code));
        cluster_.Trace("RESIZE: {} for nodes {}", name, fmt::join(request.nodes(), ","));
        ++cluster_.counters()[name];
      });
}

}  // namespace spantree::sim
