#include "cli/change_text.h"

#include "format/csv_writer.h"
#include "format/text_builder.h"

namespace spantree {

std::string FormatChangeCounts(const ChangeKinds& kinds) {
  return fmt::format("{} entered, {} left, {} repriced", kinds.entered.size(), kinds.left.size(),
                     kinds.repriced.size());
}

std::string FormatChangeLines(const ChangeKinds& kinds, const SiteNameTable& names) {
  std::string text;
  for (const Link& link : kinds.left) AppendNamedCsvRows({&link, 1}, names, text.append("- "));
  for (const Link& link : kinds.entered) AppendNamedCsvRows({&link, 1}, names, text.append("+ "));
  for (size_t index = 0; index < kinds.repriced.size(); ++index) {
    AppendNamedCsvRows(kinds.repriced.subspan(index, 1), names, text.append("~ "));
    text.pop_back();
    AppendText(text, " (was ", kinds.repriced_at_old_costs[index].cost, ")\n");
  }
  return text;
}

}  // namespace spantree
