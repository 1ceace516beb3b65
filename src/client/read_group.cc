#include "client/read_group.h"

namespace spantree {
namespace {

// About a millisecond of a node's time.
constexpr size_t kMaxCoalescedQueries = 1000;

}  // namespace

bool ReadGroup::CanAdd(std::span<const Query> queries, const ReadOptions& options) const {
  return !is_closed_ && options == options_ &&
         queries_.size() + queries.size() <= kMaxCoalescedQueries;
}

void ReadGroup::Add(std::vector<Query> queries, Callback<QueryResults> callback) {
  reads_.push_back({std::ssize(queries), std::move(callback)});
  if (queries_.empty()) {
    queries_ = std::move(queries);
  } else {
    queries_.insert(queries_.end(), queries.begin(), queries.end());
  }
}

void ReadGroup::Complete(Result<QueryResults> results, const Transport& transport) {
  if (results && results->results.size() != queries_.size()) {
    results = Error{wire::INTERNAL, fmt::format("{} queries got {} results", queries_.size(),
                                                results->results.size())};
  }
  ptrdiff_t offset = 0;
  for (const Read& read : std::exchange(reads_, {})) {
    if (transport.is_closed()) return;
    if (!results) {
      read.callback(results.error());
      continue;
    }
    const auto begin = results->results.begin() + offset;
    offset += read.query_count;
    read.callback(QueryResults{results->version, {begin, begin + read.query_count}});
  }
}

}  // namespace spantree
