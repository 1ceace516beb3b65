#include "server/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <system_error>

#include "io/file_descriptor.h"

namespace spantree {
namespace {

[[noreturn]] void ExecuteInChild(char* const* arguments, int output_descriptor, pid_t parent_pid) {
  // posix_spawn cannot set the parent-death signal.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output_descriptor, STDOUT_FILENO);
  dup2(output_descriptor, STDERR_FILENO);
  if (getppid() == parent_pid) execv(arguments[0], arguments);
  _exit(127);
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> command,
                           const std::filesystem::path& output_path) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const FileDescriptor output(
      open(output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (output.get() < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + output_path.native());
  }
  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ == 0) ExecuteInChild(arguments.data(), output.get(), parent_pid);
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
}

ChildProcess::~ChildProcess() {
  Terminate();
  if (is_running_) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::SendSignal(int signal_number) const {
  if (is_running_) kill(pid_, signal_number);
}

void ChildProcess::Terminate() const {
  SendSignal(SIGINT);  // After SIGTERM, the log leader would wait for a successor.
  SendSignal(SIGCONT);
}

std::optional<int> ChildProcess::PollExit() {
  int wait_status = 0;
  if (!is_running_ || waitpid(pid_, &wait_status, WNOHANG) != pid_) return std::nullopt;
  is_running_ = false;
  return wait_status;
}

}  // namespace spantree
