// A CSV export that is truncated between two rows is a valid graph.csv. This marker ends it with a
// line that an import refuses. At most one of these objects exists at a time.
#pragma once

namespace spantree {

// Until Dismiss is called, the destructor, SIGINT, SIGTERM and SIGHUP write that line to standard
// output. The signal then ends the process.
class IncompleteExportMarker {
 public:
  IncompleteExportMarker();
  IncompleteExportMarker(const IncompleteExportMarker&) = delete;
  IncompleteExportMarker& operator=(const IncompleteExportMarker&) = delete;
  ~IncompleteExportMarker();

  static void Dismiss();
};

}  // namespace spantree
