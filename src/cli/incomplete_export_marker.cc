#include "cli/incomplete_export_marker.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <string_view>
#include <tuple>

#include "server/signals.h"

namespace spantree {
namespace {

std::atomic<bool> is_export_incomplete = false;

void WriteMarkerOnce() {
  constexpr std::string_view kLine = "error: the export is incomplete\n";
  if (is_export_incomplete.exchange(false))
    std::ignore = write(STDOUT_FILENO, kLine.data(), kLine.size());
}

void HandleSignal(int signal_number) {
  // The write blocks while standard output is a full pipe.
  ScheduleExit(1);
  WriteMarkerOnce();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

IncompleteExportMarker::IncompleteExportMarker() {
  is_export_incomplete = true;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // nohup, and a shell for its background jobs, ignore some of them.
    if (std::signal(signal_number, HandleSignal) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
}

IncompleteExportMarker::~IncompleteExportMarker() { WriteMarkerOnce(); }

void IncompleteExportMarker::Dismiss() { is_export_incomplete = false; }

}  // namespace spantree
