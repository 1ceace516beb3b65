// Writes graph.csv and updates.csv in their canonical form.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "graph/analysis.h"

namespace spantree {

class SiteNameTable;

inline constexpr std::string_view kGraphCsvHeader = "link_id,site_a,site_b,cost\n";
inline constexpr std::string_view kUpdatesCsvHeader = "op,link_id,site_a,site_b,cost\n";
inline constexpr std::string_view kComponentsCsvHeader = "site,component\n";

// Both append rows without a header.
void AppendGraphCsvRows(std::span<const Link> links, std::string& output);
void AppendUpdatesCsvRows(std::span<const Update> updates, std::string& output);

// Like AppendGraphCsvRows, with the names of sites. An apostrophe guards a name that a spreadsheet
// would evaluate, that is, one that starts with = + - or @ after any apostrophes.
void AppendNamedCsvRows(std::span<const Link> links, const SiteNameTable& names,
                        std::string& output);
// Appends rows without a header. Names are quoted and guarded likewise.
void AppendComponentCsvRows(std::span<const SiteComponent> rows, const SiteNameTable& names,
                            std::string& output);
std::string_view RemoveFormulaGuard(std::string_view field);
bool NeedsQuotes(std::string_view name);

// Writes the rows of one graph.csv, part by part, so that a CsvReader needs no option for them. Its
// markers change no value. Unless the first row shows that sites are names, the first row with
// a name has quotes that it does not need: around both sites, and around the link id too if both
// sites need theirs. If the first cost with a fraction is ambiguous, as 1.251 is, and no cost near
// it shows that the point is decimal, it gets a PointMarker. A row with a name that is not in
// Unicode NFC has quotes around its cost, since the name's NFC form may be another site.
class GraphCsvWriter {
 public:
  // The API's costs have no trailing zero. A file without an integer cost needs no marker.
  enum class PointMarker : uint8_t { kNone, kTrailingZero, kLeadingZero };

  explicit GraphCsvWriter(PointMarker point_marker = PointMarker::kLeadingZero)
      : point_marker_(point_marker) {}

  void AppendRows(std::span<const Link> links, const SiteNameTable& names, std::string& output);

 private:
  PointMarker point_marker_;
  bool has_rows_ = false;
  bool has_shown_names_ = false;
  bool has_shown_decimal_point_ = false;
};

}  // namespace spantree
