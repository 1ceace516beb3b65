#include "cluster/epoch/label_server.h"

#include "graph/array_codec.h"
#include "graph/slot.h"

namespace spantree {
namespace {

// A request has up to about 1 MiB.
constexpr size_t kMaxPendingCount = 64;
// Ids are hashed to slots, so a sample of this size misses a slot with probability e^-16.
constexpr size_t kSampledLinksPerSlot = 16;

std::optional<LinkId> FindTreeLink(const ForestView& view, Slot slot) {
  std::vector<Link> links;
  view.ReadLinks(/*cursor=*/0, kSampledLinksPerSlot * slot.count(), links);
  for (const Link& link : links) {
    if (slot.ContainsLink(link.id)) return link.id;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Error> LabelServer::CheckRequest(const wire::LabelRequest& request) const {
  const ForestView& view = *forest_.view;
  const Epoch label_epoch(request.label_epoch());
  if (label_epoch > view.GetEpoch() || Version(request.min_version()) > view.GetVersion()) {
    return Error{wire::UNAVAILABLE, fmt::format("the forest is at epoch {}", view.GetEpoch())};
  }
  if (request.has_label_epoch() &&
      !forest_.history.CanTranslate(label_epoch, request.tour_hash())) {
    return Error{wire::HISTORY_TRUNCATED, fmt::format("no splices from epoch {}", label_epoch)};
  }
  if (pending_count_ >= kMaxPendingCount) {
    return Error{wire::OVERLOADED, fmt::format("{} label requests are pending", pending_count_)};
  }
  return std::nullopt;
}

void LabelServer::HandleRequest(const Caller& caller, wire::LabelRequest request) {
  if (const auto error = CheckRequest(request)) return rpc_.ReplyWithError(caller, *error);
  ++pending_count_;
  const Epoch label_epoch =
      request.has_label_epoch() ? Epoch(request.label_epoch()) : forest_.view->GetEpoch();
  const auto message = std::make_shared<wire::Message>();
  message->mutable_cluster()->mutable_label_reply()->set_history_version(
      forest_.history.first_version().value);
  rpc_.runtime().RunInBackground(
      Lane::kLabel,
      [message, view = forest_.view, splices = forest_.history.ListSplices(label_epoch),
       request = std::move(request)] {
        wire::LabelReply& reply = *message->mutable_cluster()->mutable_label_reply();
        *reply.mutable_committed() = DescribeSpliceRun(*view);
        for (const auto& splice : splices) reply.mutable_committed()->add_splices(splice->bytes);
        reply.set_labels(EncodeArray(view->GetPositions(DecodeArray<SiteId>(request.sites()))));
        if (!request.has_tree_link_slot()) return;
        const std::optional<LinkId> link_id = FindTreeLink(*view, Slot(request.tree_link_slot()));
        if (link_id) reply.set_tree_link_id(link_id->value);
      },
      lifetime_.Guard([this, caller, message] {
        --pending_count_;
        rpc_.Reply(caller, std::move(*message));
      }));
}

}  // namespace spantree
