#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "io/runtime.h"

namespace spantree {

// Receives signals synchronously. Construct it before any thread starts, so that every thread
// inherits the signal mask. The signals stay blocked for the rest of the process.
//
// SIGHUP is reported as SIGTERM if the terminal of standard error has been closed. A process then
// ends with its terminal, unless its output is redirected, as by nohup.
class SignalWaiter {
 public:
  SignalWaiter(std::initializer_list<int> signal_numbers);

  int WaitForSignal() const;
  // Returns nullopt after `timeout`.
  std::optional<int> WaitForSignal(Duration timeout) const;

 private:
  int TranslateSignal(int signal_number) const;

  sigset_t signals_ = {};
  bool had_terminal_;
};

// From now on, a signal whose default action ends the process first writes a line to standard
// error. The wait status and the core dump do not change. Ignored signals and existing handlers,
// such as a sanitizer's, are kept. A write that blocks delays the end by 1 s.
void LogFatalSignals();

// Ends the process with `exit_status` in 1 s. Call it before writing the last message, which can
// block on a full pipe or a hung disk. Async-signal-safe.
void ScheduleExit(int exit_status);

}  // namespace spantree
