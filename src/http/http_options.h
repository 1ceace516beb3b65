#pragma once

#include <map>
#include <span>
#include <string>

#include "cluster/gateway/api.h"
#include "io/descriptor_limit.h"
#include "io/memory_account.h"
#include "io/protocol_version.h"
#include "security/tls_context.h"
#include "security/tokens.h"

namespace spantree {

// The current HTTP URLs of nodes, by the outdated ones that the cluster map may still have.
// The key includes the node id, because another node may get an outdated URL.
using UrlReplacements = std::map<NodeUrl, std::string>;

inline std::string GetCurrentUrl(const UrlReplacements& replacements, const NodeUrl& stored_url) {
  const auto entry = replacements.find(stored_url);
  return entry == replacements.end() ? stored_url.second : entry->second;
}

struct HttpServerOptions {
  std::string listen_address = "127.0.0.1";
  uint16_t port = 0;  // 0 selects a free port.
  size_t thread_count = 1;
  NodeId node = 0;          // Selects the services that /metrics reports.
  uint64_t cluster_id = 0;  // 0 until the node has joined.
  // Both are thread-safe. A generation continues itself and those from which it was recovered.
  std::function<uint64_t()> get_generation_id = [] { return 0; };
  std::function<bool(uint64_t generation_id)> continues_generation = [](uint64_t) { return true; };
  std::shared_ptr<const ProtocolState> protocol = std::make_shared<ProtocolState>();

  TlsContext tls;                 // From LoadHttpsTlsContext, or null for plain HTTP.
  Reloadable<TokenTable> tokens;  // Without it, every request has admin access.
  // Without TLS, a Host header with any other domain name is refused.
  std::vector<std::string> allowed_hosts;
  UrlReplacements url_replacements;

  // The node's account, in which the buffered bytes are reserved too. The default refuses nothing.
  std::shared_ptr<MemoryAccount> memory_account =
      std::make_shared<MemoryAccount>(UINT64_MAX / 2, [](uint64_t, uint64_t) { return 0; });

  // docs/limits.md describes these.
  size_t max_connections = std::min<size_t>(4096, GetDescriptorLimit() / 2);
  size_t max_streams = 256;
  size_t max_body_bytes = 32 << 20;
  // The bodies, results and responses of the requests in progress, per RequestClass.
  size_t max_buffered_bytes = 256 << 20;
  size_t max_buffered_read_bytes = max_buffered_bytes;  // Replaces it for all classes but kWrite.
  // The tree changes that watches are sending; more than a forest replica's default history.
  size_t max_change_bytes = 128 << 20;
  // Replaces max_body_bytes for a write and a what-if.
  size_t max_updates_body_bytes = 8 * max_body_bytes;
  // Between two requests.
  Duration idle_timeout = std::chrono::seconds(60);
  // For a header that has begun; for the first one and the TLS handshake, since the connection.
  Duration header_timeout = std::chrono::seconds(10);
  // For each 256 KiB of a request body or of a response, other than a stream, to be transferred.
  Duration transfer_timeout = std::chrono::seconds(30);
  // For all Api calls of a request that makes several, such as a name lookup and a write.
  Duration call_sequence_timeout = std::chrono::milliseconds(5500);
  // For one chunk of a stream to be transferred.
  Duration chunk_timeout = std::chrono::seconds(60);
  // A watch in progress ends with an error after the cluster is unavailable for this long.
  Duration watch_retry_timeout = std::chrono::seconds(10);
};

// Node::TryAnswerQueries: thread-safe, and nullopt if the queries have to go through the Api.
// `point` has a local_version.
using LocalQueryFunction =
    std::function<std::optional<QueryResults>(std::span<const Query>, ReadPoint point)>;

}  // namespace spantree
