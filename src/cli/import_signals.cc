#include "cli/import_signals.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <tuple>

#include "server/signals.h"

namespace spantree {
namespace {

std::atomic<const ImportSignals*> current_signals = nullptr;
std::atomic<bool> is_interrupted = false;

void SetHandler(void (*handler)(int)) {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, handler);
}

}  // namespace

ImportSignals::ImportSignals(const InputFile& input) : input_(&input) {
  current_signals = this;
  SetHandler(HandleSignal);
}

ImportSignals::ImportSignals(std::string report, int exit_status)
    : report_(std::move(report)), exit_status_(exit_status) {
  current_signals = this;
}

ImportSignals::~ImportSignals() { current_signals = nullptr; }

bool ImportSignals::IsInterrupted() { return is_interrupted; }

void ImportSignals::HandleSignal(int /*signal_number*/) {
  SetHandler(SIG_DFL);
  is_interrupted = true;
  const ImportSignals* const signals = current_signals;
  if (signals == nullptr) return;
  if (signals->input_ != nullptr) return signals->input_->InterruptPipe();
  ScheduleExit(signals->exit_status_);
  std::ignore = write(STDERR_FILENO, signals->report_.data(), signals->report_.size());
  _exit(signals->exit_status_);
}

}  // namespace spantree
