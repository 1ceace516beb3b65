// Prints the difference of two trees as text, JSON or GeoJSON, in bounded memory.
#pragma once

#include "cli/link_output.h"
#include "format/unnamed_file.h"
#include "graph/tree_snapshot.h"

namespace spantree {

// One of the two trees.
struct DiffSide {
  std::optional<Version> version;  // Absent for a file.
  std::string path;
  TotalCost total_cost;
  uint64_t link_count = 0;
};

class DiffPrinter {
 public:
  DiffPrinter(const SitesFileFlags& sites_file, bool is_json, bool omits_links);

  // These are called in this order, the second any number of times.
  void PrintHeader(const DiffSide& before, const DiffSide& after);
  void PrintPart(const TreeDiffPart& part, const SiteNameTable& names);
  void PrintEnd();

 private:
  // The elements of a JSON array that is printed after another one.
  class DeferredArray {
   public:
    void AppendElements(std::string_view elements);
    void PrintElements() const;

   private:
    std::optional<UnnamedFile> file_;  // Precedes `text_`.
    std::string text_;
  };

  void PrintJsonPart(const TreeDiffPart& part, const SiteNameTable& names);

  const bool is_json_;
  const bool omits_links_;
  std::optional<GeoJsonFormatter> geojson_formatter_;
  boost::json::object members_;  // Follow the links in JSON and GeoJSON.
  TreeDiffCounts counts_;
  DeferredArray left_links_;
  DeferredArray repriced_links_;
};

}  // namespace spantree
