// Writes links as GeoJSON features (RFC 7946), with the coordinates of a sites file.
#pragma once

#include <istream>

#include "format/csv_header.h"
#include "format/csv_numbers.h"
#include "graph/link.h"
#include "graph/site_names.h"

namespace spantree {

class GeoJsonWriter {
 public:
  // Reads the sites file. With `drops_leading_zeros`, 007 is the id 7 and not a name. `encoding`
  // and `is_pipe` are as in CsvTokenizer. Throws InputError.
  explicit GeoJsonWriter(std::istream& sites_input, const CsvLayout& layout = {},
                         std::string_view encoding = {}, bool drops_leading_zeros = false,
                         bool is_pipe = false);

  // Appends one line per link, with the commas of a JSON array between them, also across calls.
  // Returns the links whose geometry is null, because a site has no unique position. Throws
  // InputError for a site that is the name of one row, and either a number or the id of another.
  // `properties` is JSON text for further properties of each feature, each after a comma.
  std::vector<Link> AppendFeatures(std::span<const Link> links, const SiteNameTable& names,
                                   std::string& output, std::string_view properties = "");
  // The next feature is the first of another array.
  void StartArray() { has_features_ = false; }

 private:
  struct Site {
    double longitude = 0;  // Both are NaN for a site without a position.
    double latitude = 0;
    std::string name;
    uint64_t line_number = 0;
  };

  // The indices in `sites_` of the rows that have a site in their key column or as their name.
  struct RowIndices {
    static constexpr size_t kNone = SIZE_MAX;

    size_t by_key = kNone;
    size_t by_name = kNone;
    bool has_repeated_name = false;
  };

  std::vector<SiteId> ListMeanings(std::string_view text) const;
  void AddSite(const CsvHeader& header, const CsvTokenizer& tokenizer);
  const Site* FindSite(SiteId id) const;
  static bool HasPosition(const Site* site);
  static void AppendLine(const Site& start, const Site& end, std::string& output);
  static void AppendFeature(const Link& link, const Site* start, const Site* end,
                            const SiteNameTable& names, std::string_view properties,
                            std::string& output);

  bool drops_leading_zeros_;
  CsvNumberFormat number_format_{DecimalSeparator::kDetect};
  std::vector<Site> sites_;
  boost::unordered_flat_map<SiteId, RowIndices> row_indices_;
  bool has_features_ = false;
};

}  // namespace spantree
