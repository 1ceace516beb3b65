// SIGINT and SIGTERM during an import. The first one leads to an exact report of the stored rows,
// and a second one of either kind ends the process. At most one of these objects exists at a time.
// After its destruction, a first signal only sets IsInterrupted.
#pragma once

#include <string>

#include "format/input_file.h"

namespace spantree {

class ImportSignals {
 public:
  // Installs the handler. While rows are sent, a signal interrupts `input`.
  explicit ImportSignals(const InputFile& input);
  // Once all are stored: a signal writes `report` to standard error, and exits with `exit_status`.
  ImportSignals(std::string report, int exit_status);
  ~ImportSignals();

  static bool IsInterrupted();

 private:
  static void HandleSignal(int signal_number);

  const InputFile* input_ = nullptr;
  std::string report_;
  int exit_status_ = 1;
};

}  // namespace spantree
