// Encodes the messages that a PostgreSQL server sends.
#pragma once

#include "postgres/pgoutput.h"

namespace spantree::postgres {

inline std::string EncodeInteger(uint64_t value, int byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes += static_cast<char>(value >> 8 * byte_count);
  return bytes;
}

inline std::string EncodeLogData(char type, const std::string& body) {
  return 'w' + std::string(24, '\7') + type + body;
}

inline std::string EncodeTuple(char tag, const Tuple& tuple) {
  std::string bytes = tag + EncodeInteger(tuple.size(), 2);
  for (const ColumnValue& value : tuple) {
    bytes += "nut"[static_cast<size_t>(value.kind)];
    if (value.kind != ColumnValue::Kind::kText) continue;
    bytes.append(EncodeInteger(value.text.size(), 4)).append(value.text);
  }
  return bytes;
}

inline std::string EncodeRow(const RowMessage& row, char old_tuple_tag = 'K') {
  std::string body = EncodeInteger(row.relation, 4);
  if (row.old_tuple) body += EncodeTuple(old_tuple_tag, *row.old_tuple);
  if (row.new_tuple) body += EncodeTuple('N', *row.new_tuple);
  return EncodeLogData(row.is_update ? 'U' : row.new_tuple ? 'I' : 'D', body);
}

}  // namespace spantree::postgres
