// Changes of the source table, reduced to the four columns of a link and validated.
#pragma once

#include "postgres/pgoutput.h"
#include "postgres/sync_options.h"

namespace spantree::postgres {

// kPaddedText is character(n), whose trailing spaces are not significant.
enum class KeyType : uint8_t { kInteger, kNumeric, kUuid, kText, kPaddedText };

// Whether the keys get their ids from a KeyMapping, instead of being ids.
constexpr bool IsMapped(KeyType type) { return type >= KeyType::kUuid; }
// Whether PostgreSQL may store a valid key out of line. It does so only above 24 bytes.
constexpr bool IsToastable(KeyType type) { return type >= KeyType::kText; }

struct RowFormat {
  ColumnNames columns;
  std::array<KeyType, kCost> key_types{};  // Indexed by LinkField.

  friend bool operator==(const RowFormat&, const RowFormat&) = default;
};

struct RowKey {
  uint64_t id = 0;   // Of a mapped key, it is set by KeyMapping.
  std::string text;  // Only of a mapped key. KeyMapping converts it to UTF-8.

  friend bool operator==(const RowKey&, const RowKey&) = default;
};

struct RowChange {
  struct Site {
    std::optional<RowKey> key;  // A row without a cost need not have sites.
    bool is_unchanged = false;  // PostgreSQL has omitted the value.
  };

  RelationId relation = 0;
  bool is_truncate = false;
  // An update that leaves the key as it is. It has no `old_key`.
  bool keeps_key = false;
  // Whether the row before and after the change exists, but has no valid key.
  bool is_old_key_invalid = false;
  bool is_new_key_invalid = false;
  std::optional<RowKey> old_key;  // Of the row that ceases to exist.
  std::optional<RowKey> new_key;  // Of the row that the following fields describe.
  std::array<Site, 2> sites;
  std::optional<Cost> cost;

  // Hashes of the replica identity's columns, and of its values before and after the change. They
  // distinguish rows with equal keys. A copy has none.
  uint64_t identity_layout = 0;
  uint64_t old_identity = 0;
  uint64_t new_identity = 0;
};

// Bounds the rows that are invalid, and those that repeat a key, within an open transaction.
constexpr size_t kMaxUnresolvedRowCount = 1'000'000;

// Whole transactions, or a part of a single one.
struct ChangeBatch {
  static constexpr size_t kMaxChangeCount = 50'000;
  static constexpr size_t kMaxKeyBytes = 16 << 20;

  std::vector<RowChange> changes;
  size_t key_bytes = 0;
  std::optional<Lsn> end_lsn;  // Absent if the transaction continues in the next batch.

  void AddChange(RowChange change);
  bool IsFull() const { return changes.size() >= kMaxChangeCount || key_bytes >= kMaxKeyBytes; }
};

using RowValues = std::array<ColumnValue, kLinkFieldCount>;

// An insert has no `old_row`, and a delete no `new_row`. Only the key of `old_row` is required.
// Throws as RejectRow does if `new_row` has a cost, but is not a valid link.
RowChange ParseRowChange(const RowFormat& format, RelationId relation,
                         const std::optional<RowValues>& old_row, std::optional<RowValues> new_row);

// Throws an InputError that names the row's key, and says how to continue.
[[noreturn]] void RejectRow(const RowFormat& format, const RowKey& key, std::string_view reason);

}  // namespace spantree::postgres
