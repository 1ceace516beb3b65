#include "verify/history_files.h"

#include "format/csv_reader.h"
#include "format/csv_table.h"

namespace spantree::verify {

Version ReadConsecutiveUpdates(std::istream& input, Version base_version, History& history,
                               const CsvOptions& options) {
  CsvReader reader(input, options);
  while (true) {
    const std::vector<Update> updates = reader.ReadUpdates(kUpdatesPerBatch);
    if (updates.empty()) return base_version;
    history.AddUpdates(base_version + 1, updates);
    base_version = base_version + updates.size();
  }
}

void ReadVersionedUpdates(std::istream& input, History& history, bool is_pipe) {
  ReadCsvTable(
      input, "version,op,link_id,site_a,site_b,cost",
      [&](CsvFields fields) {
        const Version version(ParseUnsigned("version", fields[0]));
        if (version == Version(0)) throw InputError("version is 0, but versions start at 1");
        history.AddUpdates(version, {{ParseUpdate(fields.subspan(1))}});
      },
      is_pipe);
}

}  // namespace spantree::verify
