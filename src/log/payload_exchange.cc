#include "log/payload_exchange.h"

namespace spantree {

wire::StreamRange PayloadExchange::CreateStream(std::string_view bytes) {
  wire::StreamRange range;
  range.set_stream(rpc_.runtime().GetRandom());
  range.set_byte_count(bytes.size());
  const size_t chunk_count =
      (bytes.size() + options_.max_chunk_bytes - 1) / options_.max_chunk_bytes;
  for (size_t index = 0; index < chunk_count; ++index) {
    wire::PayloadChunk chunk;
    chunk.set_stream(range.stream());
    chunk.set_offset(bytes.size() * index / chunk_count);
    const size_t end_offset = bytes.size() * (index + 1) / chunk_count;
    chunk.mutable_content()->assign(bytes, chunk.offset(), end_offset - chunk.offset());
    cache_.AddChunk(std::move(chunk));
  }
  return range;
}

wire::PayloadChunk PayloadExchange::MakeChunk(const ChunkCache::Chunks::value_type& cached) const {
  wire::PayloadChunk chunk;
  chunk.set_stream(cached.first.first);
  chunk.set_offset(cached.first.second);
  chunk.set_content(cached.second);
  chunk.set_leader_term(leader_term_);
  return chunk;
}

void PayloadExchange::SendStream(const wire::StreamRange& range,
                                 std::initializer_list<wire::RelayGroup> route) {
  const auto has_nodes = [](const wire::RelayGroup& group) { return !group.nodes().empty(); };
  if (std::ranges::none_of(route, has_nodes)) return;
  for (const auto& cached : cache_.FindChunks(range)) {
    wire::PayloadChunk chunk = MakeChunk(cached);
    for (const wire::RelayGroup& group : route) {
      if (has_nodes(group)) *chunk.add_route() = group;
    }
    relay_.SendChunk(std::move(chunk));
  }
}

void PayloadExchange::SendChunks(const wire::StreamRange& range, Address destination) {
  for (const auto& cached : cache_.FindChunks(range)) {
    rpc_.runtime().Send(destination, MakeChunkMessage(MakeChunk(cached)));
  }
}

bool PayloadExchange::HandleMessage(const Caller& caller, wire::LogMessage& message) {
  Runtime& runtime = rpc_.runtime();
  if (message.has_chunk_request()) {
    for (const wire::StreamRange& range : message.chunk_request().ranges()) {
      SendChunks(range, caller.address);
    }
    rpc_.Reply(caller, {});
    return true;
  }
  if (!message.has_chunk()) return false;
  wire::PayloadChunk& chunk = *message.mutable_chunk();
  relay_.ForwardChunk(caller, chunk);
  if (runtime.GetAddress().service == ServiceKind::kGateway) {
    runtime.Send({runtime.GetAddress().node, ServiceKind::kForest},
                 MakeChunkMessage(std::move(chunk)));
  } else {
    resolver_.AddChunk(caller.address, std::move(chunk));
  }
  return true;
}

}  // namespace spantree
