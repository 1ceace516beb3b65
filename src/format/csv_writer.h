// Writes graph.csv and updates.csv in their canonical form.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "graph/update.h"

namespace spantree {

class SiteNameTable;

inline constexpr std::string_view kGraphCsvHeader = "link_id,site_a,site_b,cost\n";
inline constexpr std::string_view kUpdatesCsvHeader = "op,link_id,site_a,site_b,cost\n";

// Both append rows without a header.
void AppendGraphCsvRows(std::span<const Link> links, std::string& output);
void AppendUpdatesCsvRows(std::span<const Update> updates, std::string& output);

// Like AppendGraphCsvRows, with the names of sites. An apostrophe guards a name that a spreadsheet
// would evaluate, that is, one that starts with = + - or @ after any apostrophes.
void AppendNamedCsvRows(std::span<const Link> links, const SiteNameTable& names,
                        std::string& output);
std::string_view RemoveFormulaGuard(std::string_view field);

// Writes the rows of one graph.csv, part by part, so that a CsvReader needs no option for them.
// Unless the first row shows that sites are names, the first row with a name has both sites in
// quotes. If no cost near it shows that the point is decimal, a cost such as 1.251 becomes 1.2510.
class GraphCsvWriter {
 public:
  void AppendRows(std::span<const Link> links, const SiteNameTable& names, std::string& output);

 private:
  bool has_rows_ = false;
  bool has_shown_names_ = false;
  bool has_shown_decimal_point_ = false;
};

}  // namespace spantree
