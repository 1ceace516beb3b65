#include "server/signals.h"

#include <unistd.h>

#include <atomic>

#include "io/logging.h"

namespace spantree {
namespace {

constexpr unsigned kLastMessageTimeoutSeconds = 1;

std::atomic<int> fatal_signal_number = 0;
std::atomic<int> scheduled_exit_status = 0;

void InstallOneShotHandler(int signal_number, void (*handler)(int)) {
  struct sigaction action = {};
  action.sa_handler = handler;
  // With SA_NODEFER the signal can end the process while its handler is blocked in a write.
  action.sa_flags = SA_RESETHAND | SA_NODEFER;
  sigaction(signal_number, &action, nullptr);
}

void StartLastMessageTimer(void (*handle_timeout)(int)) {
  InstallOneShotHandler(SIGALRM, handle_timeout);
  alarm(kLastMessageTimeoutSeconds);
}

void HandleFatalSignal(int signal_number) {
  fatal_signal_number = signal_number;
  StartLastMessageTimer([](int) { raise(fatal_signal_number); });
  WriteFatalSignalMessage(signal_number);
  raise(signal_number);  // SA_RESETHAND has restored the default action.
}

void InstallFatalSignalHandler(int signal_number) {
  struct sigaction action = {};
  if (sigaction(signal_number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  InstallOneShotHandler(signal_number, HandleFatalSignal);
}

}  // namespace

SignalWaiter::SignalWaiter(std::initializer_list<int> signal_numbers)
    : had_terminal_(isatty(STDERR_FILENO) == 1) {
  sigemptyset(&signals_);
  for (const int signal_number : signal_numbers) sigaddset(&signals_, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  // The parent may have ignored them, as a shell does with SIGINT for a background job.
  for (const int signal_number : signal_numbers) std::signal(signal_number, SIG_DFL);
}

int SignalWaiter::WaitForSignal() const {
  int signal_number = 0;
  sigwait(&signals_, &signal_number);
  return TranslateSignal(signal_number);
}

std::optional<int> SignalWaiter::WaitForSignal(Duration timeout) const {
  const timespec time{timeout.count() / 1'000'000, timeout.count() % 1'000'000 * 1000};
  const int signal_number = sigtimedwait(&signals_, nullptr, &time);
  return signal_number > 0 ? std::optional(TranslateSignal(signal_number)) : std::nullopt;
}

int SignalWaiter::TranslateSignal(int signal_number) const {
  // After a hangup, isatty fails with EIO.
  const bool is_hangup = signal_number == SIGHUP && had_terminal_ && isatty(STDERR_FILENO) == 0;
  return is_hangup ? SIGTERM : signal_number;
}

void LogFatalSignals() {
  for (const int signal_number :
       {SIGABRT, SIGALRM, SIGBUS, SIGFPE, SIGILL, SIGIO, SIGPROF, SIGPWR, SIGQUIT, SIGSEGV,
        SIGSTKFLT, SIGSYS, SIGTRAP, SIGVTALRM, SIGXCPU}) {
    InstallFatalSignalHandler(signal_number);
  }
  for (int signal_number = SIGRTMIN; signal_number <= SIGRTMAX; ++signal_number) {
    InstallFatalSignalHandler(signal_number);
  }
}

void ScheduleExit(int exit_status) {
  scheduled_exit_status = exit_status;
  StartLastMessageTimer([](int) { _exit(scheduled_exit_status); });
}

}  // namespace spantree
