#include "format/csv_writer.h"

#include "format/csv_numbers.h"
#include "format/csv_tokenizer.h"
#include "format/site_fields.h"
#include "format/text_builder.h"
#include "format/unicode_text.h"
#include "graph/site_names.h"

namespace spantree {
namespace {

bool ResemblesFormula(std::string_view name) {
  const size_t index = name.find_first_not_of('\'');
  return index != name.npos && std::string_view("=+-@").find(name[index]) != name.npos;
}

void AppendSite(SiteId id, std::string_view name, bool forces_quotes, std::string& output) {
  const bool is_quoted = forces_quotes || NeedsQuotes(name);
  if (is_quoted) output += '"';
  if (name.empty()) AppendText(output, id);
  if (ResemblesFormula(name)) output += '\'';
  for (const char character : name) output.append(character == '"' ? 2 : 1, character);
  if (is_quoted) output += '"';
}

void AppendNamedRow(const Link& link, const SiteNameTable& names, bool forces_quotes,
                    bool quotes_cost, std::string& output) {
  const bool quotes_link_id = forces_quotes && NeedsQuotes(names.FindName(link.site_a)) &&
                              NeedsQuotes(names.FindName(link.site_b));
  if (quotes_link_id) output += '"';
  AppendText(output, link.id);
  if (quotes_link_id) output += '"';
  for (const SiteId site : {link.site_a, link.site_b}) {
    AppendSite(site, names.FindName(site), forces_quotes, output += ',');
  }
  if (quotes_cost) {
    AppendText(output, ",\"", link.cost, "\"\n");
  } else {
    AppendText(output, ",", link.cost, "\n");
  }
}

// Returns false if no cost in the rows from `offset` on has a fraction.
bool ShowDecimalPoint(std::string& text, size_t offset, GraphCsvWriter::PointMarker marker) {
  std::optional<size_t> marker_offset;
  while ((offset = text.find('.', offset)) != text.npos) {
    const size_t end = text.find('\n', offset);
    const size_t start = text.rfind(',', end) + 1;
    // A reader looks this far ahead.
    if (end - marker_offset.value_or(end) > CsvTokenizer::kMaxRecordBytes / 2) break;
    const size_t quote_size = text[start] == '"' ? 1 : 0;
    const std::string_view cost =
        std::string_view(text).substr(start + quote_size, end - start - 2 * quote_size);
    offset = end;
    if (cost.find('.') == cost.npos) continue;
    if (!HasAmbiguousSeparator(cost)) return true;
    marker_offset = marker_offset.value_or(marker == GraphCsvWriter::PointMarker::kLeadingZero
                                               ? text.find_first_not_of("\"-", start)
                                               : end - quote_size);
  }
  if (marker_offset) text.insert(*marker_offset, 1, '0');
  return marker_offset.has_value();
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
  for (const Link& link : links)
    AppendNamedRow(link, names, /*forces_quotes=*/false, /*quotes_cost=*/false, output);
}

void AppendComponentCsvRows(std::span<const SiteComponent> rows, const SiteNameTable& names,
                            std::string& output) {
  for (const auto [site, component] : rows) {
    if (names.lines().empty()) {
      AppendText(output, site, ",", component, "\n");
      continue;
    }
    AppendSite(site, names.FindName(site), /*forces_quotes=*/false, output);
    AppendSite(component, names.FindName(component), /*forces_quotes=*/false, output += ',');
    output += '\n';
  }
}

bool NeedsQuotes(std::string_view name) { return name.find_first_of("\",;|") != name.npos; }

std::string_view RemoveFormulaGuard(std::string_view field) {
  return field.substr(field.starts_with('\'') && ResemblesFormula(field) ? 1 : 0);
}

void GraphCsvWriter::AppendRows(std::span<const Link> links, const SiteNameTable& names,
                                std::string& output) {
  const size_t offset = output.size();
  for (; !links.empty() && !names.lines().empty(); links = links.subspan(1)) {
    const std::string_view name_a = names.FindName(links[0].site_a);
    const std::string_view name_b = names.FindName(links[0].site_b);
    const bool is_first_named_row = !has_shown_names_ && (!name_a.empty() || !name_b.empty());
    const bool is_detected =
        !std::exchange(has_rows_, true) && ResemblesSiteName(name_a) && ResemblesSiteName(name_b);
    has_shown_names_ |= is_first_named_row;
    AppendNamedRow(links[0], names, /*forces_quotes=*/is_first_named_row && !is_detected,
                   /*quotes_cost=*/ConvertToNfc(name_a) != name_a || ConvertToNfc(name_b) != name_b,
                   output);
  }
  has_rows_ |= !links.empty();
  AppendGraphCsvRows(links, output);
  has_shown_decimal_point_ = has_shown_decimal_point_ || point_marker_ == PointMarker::kNone ||
                             ShowDecimalPoint(output, offset, point_marker_);
}

}  // namespace spantree
