// SIGINT and SIGTERM during an import. The first one leads to an exact report of the stored rows,
// and a second one of either kind ends the process. At most one of these objects exists at a time.
#pragma once

#include <string>

#include "format/input_file.h"

namespace spantree {

class ImportSignals {
 public:
  // While rows are sent: a signal interrupts `input`, and lets the pending requests finish.
  explicit ImportSignals(const InputFile& input);
  // Once all are stored: a signal writes `report` to standard error, and exits with status 1.
  explicit ImportSignals(std::string report);
  ~ImportSignals();

  static bool IsInterrupted();

 private:
  static void HandleSignal(int signal_number);

  const InputFile* input_ = nullptr;
  std::string report_;
};

}  // namespace spantree
