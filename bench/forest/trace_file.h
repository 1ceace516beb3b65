// A recording of what a forest replica receives, so that benchmarks run without the shards.
//
// The file is a sequence of arrays, each after its 64-bit byte count: the initial tree, the epoch
// count, the arrays of each epoch, and Kruskal's final tree in LinkKey order.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "forest/epoch.h"
#include "forest/link_ends.h"
#include "graph/array_codec.h"
#include "graph/query.h"

namespace spantree {

struct TraceEpoch {
  std::vector<Update> updates;
  std::vector<Link> certificate;
  std::vector<Link> changed_links;
  std::vector<LinkId> in_tree_queries;
  std::vector<PathMaxQuery> path_max_queries;

  // Labels depend on the tour, so the file does not store them.
  Candidates LabelCertificate(const ForestView& view) const {
    return {.crossing = LabelLinks(view.GetIndexedTree(), certificate)};
  }
};

class TraceWriter {
 public:
  explicit TraceWriter(const std::string& path) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(path, std::ios::binary);
  }

  template <class Range>
  void WriteArray(const Range& values) {
    file_ << AsBytes(std::array{uint64_t{AsBytes(values).size()}}) << AsBytes(values);
  }

  void WriteEpoch(const TraceEpoch& epoch) {
    WriteArray(EncodeUpdates(epoch.updates));
    WriteArray(epoch.certificate);
    WriteArray(epoch.changed_links);
    WriteArray(epoch.in_tree_queries);
    WriteArray(epoch.path_max_queries);
  }

 private:
  std::ofstream file_;
};

class TraceReader {
 public:
  explicit TraceReader(const std::string& path) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(path, std::ios::binary);
  }

  template <class Value>
  std::vector<Value> ReadArray() {
    uint64_t byte_count = 0;
    file_.read(reinterpret_cast<char*>(&byte_count), sizeof(byte_count));
    std::vector<Value> values(byte_count / sizeof(Value));
    file_.read(reinterpret_cast<char*>(values.data()), static_cast<std::streamsize>(byte_count));
    return values;
  }

  TraceEpoch ReadEpoch() {
    return {DecodeUpdates(AsBytes(ReadArray<char>())), ReadArray<Link>(), ReadArray<Link>(),
            ReadArray<LinkId>(), ReadArray<PathMaxQuery>()};
  }

 private:
  std::ifstream file_;
};

}  // namespace spantree
