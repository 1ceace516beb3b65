#pragma once

#include "log/log_state.h"

namespace spantree {

// Returns the state after all entries of `log`, including the uncommitted ones.
inline LogState ReplayLogState(const RaftLog& log) {
  LogState state(log.snapshot());
  for (LogIndex index = log.GetSnapshotIndex() + 1; index <= log.GetLastIndex(); ++index) {
    state.Apply(log.GetEntry(index));
  }
  return state;
}

}  // namespace spantree
