// Checks the columns of a graph.csv or updates.csv that hold no field. Ignoring one is wrong if it
// changes the meaning of a row: it deletes the link, gives it another cost or unit, or holds the
// second half of its cost. docs/files.md has the table of titles, which the Python package shares.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/csv_header.h"
#include "format/csv_numbers.h"
#include "graph/update.h"

namespace spantree {

class ExtraColumns {
 public:
  enum class Kind : uint8_t {
    kOther,
    kText,
    kChange,
    kStatus,
    kDeleted,
    kActive,
    kUnit,
    kUnitOrCount,
    kReverseCost
  };

  // The fields of `header` are those of UpdateField. Both arguments must outlive this object.
  ExtraColumns(const CsvHeader& header, CsvNumberFormat& number_format);

  // `record` is a put or a reprice that has passed CheckFieldCount. Throws InputError.
  void CheckRow(CsvRecord record, const Update& update);

 private:
  struct Column {
    size_t index = 0;
    Kind kind = Kind::kOther;
    std::string first_value;  // Of a unit or a kActive column.
    bool has_empty_value = false;
  };

  // These return the cause and the remedy.
  std::optional<std::string> FindDefect(Column& column, CsvRecord record, Cost cost);
  static std::optional<std::string> FindInactiveLink(Column& column, std::string_view value);
  std::optional<std::string> FindDirectedCost(std::string_view reverse_cost, Cost cost);
  std::optional<std::string> FindSplitCost(const Column& column, CsvRecord record);

  const CsvHeader& header_;
  CsvNumberFormat& number_format_;
  std::vector<Column> columns_;
  // An input is refused once it has shown both of these, in either order.
  bool has_text_after_cost_ = false;
  std::string first_split_cost_;
};

// Returns the cost and the next field, with the comma between them, if they could be one unquoted
// number. Otherwise returns an empty text.
std::string_view JoinSplitCost(const CsvHeader& header, CsvRecord record,
                               CsvNumberFormat& number_format);

}  // namespace spantree
