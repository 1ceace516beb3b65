// Reads a CSV text as `spantree import` does, for tests that compare rows or errors as text.
#pragma once

#include <gmock/gmock.h>

#include "format/csv_validation.h"
#include "format/csv_writer.h"
#include "format/site_name_collector.h"
#include "graph/check.h"

namespace spantree {

// Returns the rows in their canonical form, or "error: " and the message.
inline std::string ConvertCsv(std::string_view text, CsvOptions options = {},
                              SiteNameCollector names = SiteNameCollector()) {
  options.first_link_id = options.first_link_id.value_or(LinkId(1));
  options.site_names = &names;
  options.detects_site_names = true;
  std::string rows;
  try {
    for (const Update& update : ReadValidatedCsv(text, options, SIZE_MAX)) {
      if (update.operation == Operation::kPut) {
        AppendNamedCsvRows({&update.link, 1}, names.table(), rows);
      } else {
        AppendUpdatesCsvRows({&update, 1}, rows);
      }
    }
  } catch (const InputError& error) {
    return fmt::format("error: {}", error.what());
  }
  return rows;
}

template <class... Texts>
auto IsErrorWith(const Texts&... texts) {
  return testing::AllOf(testing::StartsWith("error: "), testing::HasSubstr(texts)...);
}

}  // namespace spantree
