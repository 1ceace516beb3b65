#include "format/plain_csv_row.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "graph/decimal_digits.h"

namespace spantree {
namespace {

constexpr size_t kMaxCostLength = 17;

[[gnu::always_inline]] inline bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

[[gnu::always_inline]] inline bool ConsumeId(std::string_view& text, uint64_t& id) {
  return (ConsumePrefix(text, "0") || ConsumeDigits(text, id)) && ConsumePrefix(text, ",");
}

[[gnu::always_inline]] inline bool ConsumeCost(std::string_view& text, bool has_decimal_point,
                                               Cost& cost) {
  const size_t initial_size = text.size();
  uint64_t significand = 0;
  if (!ConsumeDigits(text, significand)) return false;
  size_t fraction_length = 0;
  if (has_decimal_point && ConsumePrefix(text, ".")) {
    const size_t size_at_fraction = text.size();
    if (!ConsumeDigits(text, significand)) return false;
    fraction_length = size_at_fraction - text.size();
  }
  if (initial_size - text.size() > kMaxCostLength + (fraction_length > 0 ? 1 : 0)) return false;
  cost = Cost::FromDecimal(static_cast<int64_t>(significand), -static_cast<int>(fraction_length));
  return true;
}

// Bit i is set if text[i] is not a digit, for i < 32. Without SSE2 all bits are set.
[[gnu::always_inline]] inline uint32_t FindNonDigits([[maybe_unused]] const char* text) {
  uint32_t digits = 0;
#ifdef __SSE2__
  for (const int offset : {0, 16}) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(text + offset));
    const __m128i is_digit = _mm_and_si128(_mm_cmpgt_epi8(bytes, _mm_set1_epi8('0' - 1)),
                                           _mm_cmplt_epi8(bytes, _mm_set1_epi8('9' + 1)));
    digits |= static_cast<uint32_t>(_mm_movemask_epi8(is_digit)) << offset;
  }
#endif
  return ~digits;
}

// True if the `length` digits at `text` are certainly an id. 2^64 has 20 digits, from 18446744.
[[gnu::always_inline]] inline bool IsIdInRange(const char* text, size_t length) {
  constexpr uint64_t kLimitPrefix = 0x3138343436373434;
  uint64_t prefix = 0;
  std::memcpy(&prefix, text, sizeof(prefix));
  if (text[0] == '0') return length == 1;
  return length - 1 < 19 + static_cast<size_t>(__builtin_bswap64(prefix) < kLimitPrefix);
}

// Converts 1 to 20 digits that are known to be an id. It may read 7 bytes after them.
[[gnu::always_inline]] inline uint64_t ConvertId(const char* text, size_t length) {
  const auto load_digits = [&](size_t offset) {
    uint64_t word = 0;
    std::memcpy(&word, text + offset, sizeof(word));
    return word & kEachByte * 0x0f;
  };
  size_t offset = (length - 1) % 8 + 1;
  uint64_t id = CombineDigits(load_digits(0) << 8 * (8 - offset));
  for (; offset < length; offset += 8) id = id * kWordScale + CombineDigits(load_digits(offset));
  return id;
}

}  // namespace

size_t MeasurePlainCsvRow(std::string_view text, PlainCsvDialect dialect, LinkId& link_id) {
  // Three ids with their commas take at most 63 bytes. A cost is searched in 32 more.
  if (dialect.has_op_column || text.size() < 128) return 0;
  const char* const row = text.data();
  uint64_t id_ends = FindNonDigits(row) | uint64_t{FindNonDigits(row + 32)} << 32;
  const size_t link_id_length = std::countr_zero(id_ends);
  size_t start = 0;
  for (int field = 0; field < 3; ++field, id_ends &= id_ends - 1) {
    const size_t end = std::countr_zero(id_ends);
    if (row[end] != ',' || !IsIdInRange(row + start, end - start)) return 0;
    start = end + 1;
  }
  const char* const cost = row + start;
  const uint32_t cost_ends = FindNonDigits(cost);
  size_t length = std::countr_zero(cost_ends);
  if (length == 0) return 0;
  if (dialect.has_decimal_point && cost[length] == '.') {
    length = std::countr_zero(cost_ends & (cost_ends - 1));
    if (cost[length - 1] == '.') return 0;
  }
  if (length > kMaxCostLength) return 0;
  if (cost[length] == '\r') ++length;
  link_id = LinkId(ConvertId(row, link_id_length));
  return cost[length] == '\n' ? start + length + 1 : 0;
}

size_t ParsePlainCsvRow(std::string_view text, PlainCsvDialect dialect, Update& update) {
  const size_t initial_size = text.size();
  update = {};
  if (dialect.has_op_column && !ConsumePrefix(text, "put,")) {
    update.operation = ConsumePrefix(text, "reprice,") ? Operation::kReprice : Operation::kDelete;
    if (update.operation == Operation::kDelete && !ConsumePrefix(text, "delete,")) return 0;
  }
  Link& link = update.link;
  const bool is_plain =
      ConsumeId(text, link.id.value) &&
      (update.operation == Operation::kPut
           ? ConsumeId(text, link.site_a.value) && ConsumeId(text, link.site_b.value)
           : ConsumePrefix(text, ",,")) &&
      (update.operation == Operation::kDelete ||
       ConsumeCost(text, dialect.has_decimal_point, link.cost)) &&
      (ConsumePrefix(text, "\n") || ConsumePrefix(text, "\r\n"));
  return is_plain ? initial_size - text.size() : 0;
}

}  // namespace spantree
