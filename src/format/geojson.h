// Writes links as GeoJSON features (RFC 7946), with the coordinates of a sites file.
#pragma once

#include <istream>

#include "format/csv_header.h"
#include "graph/link.h"
#include "graph/site_names.h"

namespace spantree {

class GeoJsonWriter {
 public:
  // Reads the sites file; `column_mapping` is as in CsvHeader. Throws InputError.
  GeoJsonWriter(std::istream& sites_input, std::string_view column_mapping);

  // Returns false if the geometry is null, because a site has no unique position.
  bool AppendFeature(const Link& link, const SiteNameTable& names, std::string& output) const;

 private:
  struct Site {
    double longitude = 0;
    double latitude = 0;
    std::string name;
    bool is_ambiguous = false;  // Several sites with ids have this name.
  };

  void AddSite(const CsvHeader& header, CsvRecord record);
  const Site* FindSite(SiteId id) const;
  static std::string FormatLine(const Site& start, const Site& end);

  boost::unordered_flat_map<SiteId, Site> sites_;
};

}  // namespace spantree
