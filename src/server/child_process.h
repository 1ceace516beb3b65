#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace spantree {

// A process that ends no later than this object or the thread that started it. It inherits the
// signal mask, so a blocked signal that is sent during its startup stays pending until it is
// awaited.
class ChildProcess {
 public:
  // Appends the child's standard output and error to `output_path`. Throws std::system_error.
  ChildProcess(std::vector<std::string> command, const std::filesystem::path& output_path);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Calls Terminate and waits.
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  bool is_running() const { return is_running_; }

  void SendSignal(int signal_number) const;
  // Sends SIGINT, and resumes the process if it is paused.
  void Terminate() const;
  // Returns the wait status once, after the process has ended. Never blocks.
  std::optional<int> PollExit();

 private:
  pid_t pid_ = 0;
  bool is_running_ = true;  // Until it is reaped, after which its pid may be reused.
};

}  // namespace spantree
