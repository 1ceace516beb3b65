#include "postgres/connector.h"

#include <thread>

#include "postgres/sync_log.h"
#include "postgres/table_follower.h"
#include "postgres/tree_mirror.h"
#include "postgres/tree_table.h"

namespace spantree::postgres {
namespace {

void WaitBeforeRetry(const TransientError& error) {
  LogRecovery(error.what(), "reconnecting in 1 s");
  std::this_thread::sleep_for(std::chrono::seconds(1));
}

// The other direction's thread may be blocked in a call, so no destructor runs.
[[noreturn]] void ExitWithError(const std::exception& error) {
  WriteExitMessage("error", error.what());
  std::_Exit(EXIT_FAILURE);
}

[[noreturn]] void RunTreeMirror(const SyncOptions& options, const SyncOwner& owner,
                                const SharedMirrorTarget& target) {
  for (;;) {
    try {
      MirrorTree(options, owner, target);
    } catch (const TransientError& error) {
      WaitBeforeRetry(error);
    } catch (const std::exception& error) {
      ExitWithError(error);
    }
  }
}

}  // namespace

void RunConnector(SyncOptions options) {
  for (const std::string& connection_string : options.peer_databases)
    ValidateConnectionString("--peer-database", connection_string);
  const auto start_deadline = std::chrono::steady_clock::now() + options.client.retry_timeout;
  ConnectorProgress progress;
  for (bool needs_mirror = !options.tree_table.empty();;) {
    try {
      if (needs_mirror) {
        Connection connection(options.database);
        const TreeTable validated_table(connection, options);
      }
      TableFollower follower(options, progress);
      if (std::exchange(needs_mirror, false)) {
        std::thread(RunTreeMirror, options, *progress.owner, std::cref(progress.mirror_target))
            .detach();
      }
      follower.Run();
    } catch (const CopyRequiredError& error) {
      progress.copy_reason = error.what();
    } catch (const TransientError& error) {
      // Until both sides have answered once, the flags may be wrong.
      if (!progress.owner && (dynamic_cast<const LoginError*>(&error) != nullptr ||
                              std::chrono::steady_clock::now() >= start_deadline)) {
        ExitWithError(error);
      }
      WaitBeforeRetry(error);
    } catch (const std::exception& error) {
      ExitWithError(error);
    }
  }
}

}  // namespace spantree::postgres
