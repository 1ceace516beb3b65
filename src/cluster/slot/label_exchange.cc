#include "cluster/slot/label_exchange.h"

#include "cluster/topology/placement.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

auto GetScope(const wire::SharedLabels& labels) {
  return std::tuple(labels.version(), labels.label_epoch(), labels.tour_hash(),
                    labels.links_per_block());
}

}  // namespace

void LabelExchange::ReceiveLabels(wire::SharedLabels labels) {
  const uint64_t block_index = labels.block_index();
  received_[block_index] = std::move(labels);
}

void LabelExchange::ExchangeLabels(Version version, size_t block_index,
                                   const wire::LabelReply& reply, SegmentLabeller& labeller) {
  wire::Message message;
  wire::SharedLabels& labels = *message.mutable_cluster()->mutable_shared_labels();
  labels.set_slot(slot_.value);
  labels.set_version(version.value);
  labels.set_label_epoch(reply.committed().epoch());
  labels.set_tour_hash(reply.committed().tour_hash());
  labels.set_links_per_block(labeller.links_per_block());
  labels.set_block_index(block_index);
  labels.set_labels(reply.labels());
  for (const auto& [block_index, received] : std::exchange(received_, {})) {
    if (GetScope(received) != GetScope(labels) || labeller.IsLabelled(block_index)) continue;
    labeller.SetLabels(block_index, DecodeArray<TourPosition>(received.labels()));
  }
  for (const NodeId node : FindSlotReplicas(service_.placement(), slot_).nodes()) {
    if (node != service_.node()) service_.runtime().Send({node, ServiceKind::kShard}, message);
  }
}

// After its own share a replica takes the others' from their ends, where their owners come last.
std::optional<size_t> LabelExchange::ChooseBlock(const SegmentLabeller& labeller) const {
  const wire::ReplicaSet& replicas = FindSlotReplicas(service_.placement(), slot_);
  const size_t rank = FindReplica(replicas, service_.node()).value_or(0);
  const size_t share_count = std::max(replicas.nodes_size(), 1);
  const size_t block_count = labeller.block_count();
  const size_t begin = block_count * rank / share_count;
  const size_t end = block_count * (rank + 1) / share_count;
  for (size_t step = 0; step < block_count; ++step) {
    const size_t index =
        begin + step < end ? begin + step : (block_count + end - 1 - step) % block_count;
    if (!labeller.IsLabelled(index)) return index;
  }
  return std::nullopt;
}

}  // namespace spantree
