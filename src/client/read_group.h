// The reads that share one request. All were called before it is sent and have equal options, so
// each gets the guarantee that it would get alone.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "client/transport.h"
#include "graph/query.h"

namespace spantree {

class ReadGroup {
 public:
  explicit ReadGroup(const ReadOptions& options) : options_(options) {}

  bool CanAdd(std::span<const Query> queries, const ReadOptions& options) const;
  void Add(std::vector<Query> queries, Callback<QueryResults> callback);
  // Must precede the request.
  void Close() { is_closed_ = true; }
  // Passes each read its results, until a callback closes `transport`.
  void Complete(Result<QueryResults> results, const Transport& transport);

  std::span<const Query> queries() const { return queries_; }
  const ReadOptions& options() const { return options_; }

 private:
  struct Read {
    ptrdiff_t query_count;
    Callback<QueryResults> callback;
  };

  ReadOptions options_;
  std::vector<Query> queries_;
  std::vector<Read> reads_;
  bool is_closed_ = false;
};

}  // namespace spantree
