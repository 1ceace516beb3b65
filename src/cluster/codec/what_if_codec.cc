#include "cluster/codec/what_if_codec.h"

#include "graph/link_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

struct WhatIfHeader {
  Version version;
  TreeSummary before;
  TreeSummary after;
};

}  // namespace

std::string EncodeWhatIfResult(const WhatIfResult& result) {
  if (result == WhatIfResult()) return {};
  ColumnWriter writer;
  WriteList(result.change.removed, writer);
  WriteList(result.change.added, writer);
  writer.WriteValue(result.no_op_indexes.size());
  writer.WriteColumn(result.no_op_indexes.size(),
                     [&](size_t index) { return result.no_op_indexes[index]; });
  const WhatIfHeader header{result.change.version, result.before, result.after};
  return std::string(GetStructBytes(header)) + std::move(writer).TakeBytes();
}

WhatIfResult DecodeWhatIfResult(std::string_view encoded) {
  if (encoded.empty()) return {};
  const auto [version, before, after] = DecodeStruct<WhatIfHeader>(encoded);
  ColumnReader reader(encoded.substr(sizeof(WhatIfHeader)));
  WhatIfResult result{
      before,
      after,
      {version, version, ReadList<Link>(reader), ReadList<Link>(reader), after.total_cost}};
  result.no_op_indexes.resize(reader.ReadCount());
  reader.ReadColumn(result.no_op_indexes.size(),
                    [&](size_t index, uint64_t value) { result.no_op_indexes[index] = value; });
  reader.CheckEnd();
  return result;
}

}  // namespace spantree
