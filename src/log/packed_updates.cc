#include "log/packed_updates.h"

#include <algorithm>
#include <limits>

#include "graph/check.h"
#include "graph/column_codec.h"

namespace spantree {
namespace {

constexpr char kPackedMarker = '\xfd';  // No Operation. Columns follow it.
constexpr size_t kMinPackedBytes = 2 << 10;
constexpr uint64_t kSignBias = uint64_t{1} << 63;

// The indexes of the updates that have each optional field.
struct FieldIndexes {
  explicit FieldIndexes(std::span<const Update> updates)
      : costs(updates.size()), sites(updates.size()) {
    size_t cost_count = 0;
    size_t put_count = 0;
    for (uint32_t index = 0; index < updates.size(); ++index) {
      costs[cost_count] = sites[put_count] = index;
      cost_count += updates[index].operation != Operation::kDelete ? 1 : 0;
      put_count += updates[index].operation == Operation::kPut ? 1 : 0;
    }
    costs.resize(cost_count);
    sites.resize(put_count);
  }

  std::vector<uint32_t> costs;
  std::vector<uint32_t> sites;
};

// Scales the significands to one exponent and returns it, unless they would exceed 63 bits.
std::optional<int> AlignExponents(std::span<Cost::Decimal> costs) {
  int exponent = std::numeric_limits<int>::max();
  for (const Cost::Decimal& cost : costs) {
    if (cost.significand != 0) exponent = std::min(exponent, cost.exponent);
  }
  if (exponent == std::numeric_limits<int>::max()) return 0;
  for (Cost::Decimal& cost : costs) {
    for (; cost.exponent > exponent; --cost.exponent) {
      if (__builtin_mul_overflow(cost.significand, 10, &cost.significand)) return std::nullopt;
    }
  }
  return exponent;
}

}  // namespace

std::string PackUpdates(std::string encoded_updates) {
  if (encoded_updates.size() < kMinPackedBytes) return encoded_updates;
  const std::vector<Update> updates = DecodeUpdates(encoded_updates);
  const FieldIndexes indexes(updates);
  std::vector<Cost::Decimal> costs;
  costs.reserve(indexes.costs.size());
  for (const uint32_t index : indexes.costs) costs.push_back(updates[index].link.cost.ToDecimal());
  const std::optional<int> exponent = AlignExponents(costs);
  if (!exponent) return encoded_updates;

  ColumnWriter writer;
  writer.WriteValue(updates.size());
  writer.WriteValue(EncodeZigZag(*exponent));
  writer.WriteColumn(updates.size(),
                     [&](size_t index) { return static_cast<uint8_t>(updates[index].operation); });
  writer.WriteColumn(updates.size(), [&](size_t index) { return updates[index].link.id.value; });
  writer.WriteColumn(costs.size(),
                     [&](size_t index) { return costs[index].significand + kSignBias; });
  for (const auto site : {&Link::site_a, &Link::site_b}) {
    writer.WriteColumn(indexes.sites.size(), [&](size_t index) {
      return (updates[indexes.sites[index]].link.*site).value;
    });
  }
  return kPackedMarker + std::move(writer).TakeBytes();
}

std::string UnpackUpdates(std::string payload) {
  return payload.starts_with(kPackedMarker) ? EncodeUpdates(DecodePayload(payload))
                                            : std::move(payload);
}

std::vector<Update> DecodePayload(std::string_view payload) {
  if (!payload.starts_with(kPackedMarker)) return DecodeUpdates(payload);
  ColumnReader reader(payload.substr(1));
  std::vector<Update> updates(reader.ReadCount());
  const auto exponent = static_cast<int>(DecodeZigZag(reader.ReadValue()));
  reader.ReadColumn(updates.size(), [&](size_t index, uint64_t value) {
    SPANTREE_CHECK(value <= static_cast<uint8_t>(Operation::kReprice), "operation={}", value);
    updates[index].operation = static_cast<Operation>(value);
  });
  reader.ReadColumn(updates.size(),
                    [&](size_t index, uint64_t value) { updates[index].link.id = LinkId(value); });
  const FieldIndexes indexes(updates);
  reader.ReadColumn(indexes.costs.size(), [&](size_t index, uint64_t value) {
    updates[indexes.costs[index]].link.cost =
        Cost::FromDecimal(static_cast<int64_t>(value - kSignBias), exponent);
  });
  for (const auto site : {&Link::site_a, &Link::site_b}) {
    reader.ReadColumn(indexes.sites.size(), [&](size_t index, uint64_t value) {
      updates[indexes.sites[index]].link.*site = SiteId(value);
    });
  }
  return updates;
}

UpdateCounts CountPayloadUpdates(std::string_view payload, uint32_t slot_count) {
  UpdateCounts counts;
  std::vector<uint32_t> slot_update_counts(slot_count);
  const auto count_operation = [&](Operation operation) {
    counts.put_count += operation == Operation::kPut ? 1 : 0;
    counts.delete_count += operation == Operation::kDelete ? 1 : 0;
  };
  const auto count_link = [&](LinkId id) { ++slot_update_counts[GetSlotIndex(id, slot_count)]; };
  if (payload.starts_with(kPackedMarker)) {
    ColumnReader reader(payload.substr(1));
    counts.update_count = reader.ReadCount();
    reader.ReadValue();  // The exponent of the costs.
    reader.ReadColumn(counts.update_count, [&](size_t /*index*/, uint64_t value) {
      count_operation(static_cast<Operation>(value));
    });
    reader.ReadColumn(counts.update_count,
                      [&](size_t /*index*/, uint64_t value) { count_link(LinkId(value)); });
  } else {
    VisitEncodedUpdates(payload, [&](Operation operation, LinkId id) {
      ++counts.update_count;
      count_operation(operation);
      count_link(id);
    });
  }
  counts.slot_update_count = std::ranges::max(slot_update_counts);
  counts.slot_put_count = std::min(counts.put_count, counts.slot_update_count);
  return counts;
}

}  // namespace spantree
