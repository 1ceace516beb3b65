#include "format/csv_writer.h"

#include "format/text_builder.h"
#include "graph/site_names.h"

namespace spantree {
namespace {

bool ResemblesFormula(std::string_view name) {
  const size_t index = name.find_first_not_of('\'');
  return index != name.npos && std::string_view("=+-@").find(name[index]) != name.npos;
}

void AppendSite(SiteId id, std::string_view name, std::string& output) {
  if (name.empty()) return AppendText(output, id);
  const std::string_view quote = name.find_first_of("\",;|") == name.npos ? "" : "\"";
  output += quote;
  if (ResemblesFormula(name)) output += '\'';
  for (const char character : name) output.append(character == '"' ? 2 : 1, character);
  output += quote;
}

}  // namespace

void AppendGraphCsvRows(std::span<const Link> links, std::string& output) {
  for (const Link& link : links) {
    AppendText(output, link.id, ",", link.site_a, ",", link.site_b, ",", link.cost, "\n");
  }
}

void AppendUpdatesCsvRows(std::span<const Update> updates, std::string& output) {
  for (const auto& [operation, link] : updates) {
    if (operation == Operation::kPut) {
      output += "put,";
      AppendGraphCsvRows({&link, 1}, output);
    } else if (operation == Operation::kDelete) {
      AppendText(output, "delete,", link.id, ",,,\n");
    } else {
      AppendText(output, "reprice,", link.id, ",,,", link.cost, "\n");
    }
  }
}

void AppendNamedCsvRows(std::span<const Link> links, const SiteNameTable& names,
                        std::string& output) {
  if (names.lines().empty()) return AppendGraphCsvRows(links, output);
  for (const Link& link : links) {
    AppendText(output, link.id);
    for (const SiteId site : {link.site_a, link.site_b}) {
      AppendSite(site, names.FindName(site), output += ',');
    }
    AppendText(output, ",", link.cost, "\n");
  }
}

std::string_view RemoveFormulaGuard(std::string_view field) {
  return field.substr(field.starts_with('\'') && ResemblesFormula(field) ? 1 : 0);
}

}  // namespace spantree
