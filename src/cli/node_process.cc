#include "cli/node_process.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "graph/malloc_arenas.h"
#include "io/logging.h"
#include "server/membership_loader.h"
#include "server/signals.h"

namespace spantree {
namespace {

constexpr Duration kRemovalPollInterval = std::chrono::milliseconds(250);
// With the other steps, the exit fits into the 30 s after which service managers send SIGKILL.
constexpr Duration kStopHandOverTimeout = std::chrono::seconds(15);
constexpr Duration kRemovalHandOverTimeout = std::chrono::minutes(10);
constexpr Duration kHandOverPollInterval = std::chrono::milliseconds(10);
// The kernel's table takes 8 bytes per descriptor.
constexpr rlim_t kMaxPreallocatedDescriptorCount = 65'536;

[[noreturn]] void ExitWithMessage(int exit_status, std::string_view label, std::string_view text) {
  ScheduleExit(exit_status);
  WriteExitMessage(label, text);
  std::_Exit(exit_status);
}

// After a failed sync or a violated invariant nothing more may be acknowledged, so no destructor
// runs and no other thread is awaited.
[[noreturn]] void ExitAfterUncaughtException() {
  try {
    if (const std::exception_ptr error = std::current_exception()) std::rethrow_exception(error);
  } catch (const std::exception& error) {
    ExitWithMessage(EXIT_FAILURE, "error", error.what());
  }
  std::abort();
}

// Linux doubles the descriptor table on demand. In a process with several threads it then waits for
// an RCU grace period, and every thread that opens a file or socket blocks for tens of
// milliseconds. The table never shrinks. If this fails, it still grows on demand.
void PreallocateDescriptorTable(rlim_t descriptor_count) {
  const int descriptor =
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count - 1));
  if (descriptor != -1) close(descriptor);
}

void ConfigureProcess() {
  std::set_terminate(ExitAfterUncaughtException);
  LogFatalSignals();
  // A closed log pipe or a file size limit must appear as an error of that write.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // The usual soft limit of 1024 descriptors is below the number of client connections.
  rlimit descriptor_limit = {};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  PreallocateDescriptorTable(std::min(descriptor_limit.rlim_cur, kMaxPreallocatedDescriptorCount));
  ConfigureMalloc();
}

[[noreturn]] void ExitAfterRemoval(const RemovedError& error) {
  ExitWithMessage(kRemovedExitStatus, "exiting", error.what());
}

// Handles a node's signals on the main thread, while the node joins and while it serves.
class NodeSignals {
 public:
  NodeSignals(std::filesystem::path security_directory, NodeCredentials& credentials)
      : security_directory_(std::move(security_directory)), credentials_(credentials) {}

  // Handles at most one signal, and returns it if it stops the node. Logs as `source`.
  std::optional<int> WaitForStopSignal(Duration timeout, Address source) {
    const std::optional<int> signal_number = waiter_.WaitForSignal(timeout);
    if (signal_number == SIGINT || signal_number == SIGTERM) {
      WriteLogLine(Severity::kInfo, source, fmt::format("stopping on signal {}", *signal_number));
      return signal_number;
    }
    if (signal_number == SIGHUP) {
      ReloadCredentials(source);
    } else if (signal_number) {
      WriteLogLine(Severity::kInfo, source, fmt::format("ignored signal {}", *signal_number));
    }
    return std::nullopt;
  }

 private:
  void ReloadCredentials(Address source) try {
    if (security_directory_.empty()) {
      return WriteLogLine(Severity::kInfo, source,
                          "SIGHUP: nothing to reload without --security-dir");
    }
    ReloadNodeCredentials(security_directory_, credentials_);
    const auto validity =
        std::chrono::round<std::chrono::days>(GetRemainingValidity(credentials_.https_tls));
    WriteLogLine(Severity::kInfo, source,
                 fmt::format("SIGHUP: reloaded the certificates and tokens from {}; the "
                             "certificate expires in {} days",
                             security_directory_.native(), validity.count()));
  } catch (const std::exception& error) {
    WriteLogLine(
        Severity::kError, source,
        fmt::format(
            "SIGHUP: the reload failed, so the previous certificates and tokens stay in use: {}",
            error.what()));
  }

  const SignalWaiter waiter_{SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2};
  const std::filesystem::path security_directory_;
  NodeCredentials& credentials_;
};

// A further stop signal ends the wait.
void HandOverReads(NodeServer& server, NodeSignals& signals, Duration timeout) {
  const Address address{server.GetNodeId(), ServiceKind::kGateway};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  if (!server.HandOverReads()) return;
  WriteLogLine(Severity::kInfo, address,
               fmt::format("waiting up to {} s for exports and for the copies of snapshots",
                           timeout / std::chrono::seconds(1)));
  while (!signals.WaitForStopSignal(kHandOverPollInterval, address) &&
         std::chrono::steady_clock::now() < deadline) {
    if (!server.HandOverReads()) return;
  }
  WriteLogLine(Severity::kWarning, address, "exiting although an export or a copy is unfinished");
}

// Returns only if the node must join again.
void ServeUntilStopped(NodeServer& server, NodeSignals& signals) try {
  const Address address{server.GetNodeId(), ServiceKind::kGateway};
  std::optional<NodeRoles> last_roles;
  std::optional<int> signal_number;
  do {
    if (const NodeRoles roles = server.GetCurrentRoles();
        std::exchange(last_roles, roles) != roles) {
      WriteLogLine(
          Severity::kInfo, address,
          fmt::format("running as {} with HTTP port {}", FormatRoles(roles), server.GetHttpPort()));
    }
    signal_number = signals.WaitForStopSignal(kRemovalPollInterval, address);
  } while (!signal_number);
  server.PrepareForExit();
  if (signal_number == SIGTERM) {
    HandOverReads(server, signals, kStopHandOverTimeout);
    if (server.HandOverLog()) WriteLogLine(Severity::kInfo, address, "handed over the log");
    server.AnnounceExit();
  }
  server.StoreEvidence();
  // Everything acknowledged is durable, so there is no reason to wait for background work.
  std::_Exit(EXIT_SUCCESS);
} catch (const RemovedError& error) {
  server.PrepareForExit();
  if (!server.HasProvisionalId()) {
    server.StoreEvidence();  // The next start must find the map that lacks this node.
    HandOverReads(server, signals, kRemovalHandOverTimeout);
    ExitAfterRemoval(error);
  }
  WriteLogLine(Severity::kWarning, {server.GetNodeId(), ServiceKind::kGateway},
               "a seed with an old map has given this node the id of a removed one; joining again");
}

}  // namespace

void RunNode(const NodeServerOptions& options) try {
  ConfigureProcess();
  NodeCredentials credentials;
  NodeSignals signals(options.security.directory, credentials);
  credentials = LoadNodeCredentials(options.security, options.runtime.listen_address);
  while (true) {
    NodeServer server(options, credentials, [&] {
      if (signals.WaitForStopSignal(Duration::zero(), {kFirstTemporaryId}))
        std::_Exit(EXIT_SUCCESS);
    });
    ServeUntilStopped(server, signals);
  }
} catch (const RemovedError& error) {
  ExitAfterRemoval(error);
} catch (const std::exception& error) {
  ExitWithMessage(EXIT_FAILURE, "error", error.what());
}

}  // namespace spantree
