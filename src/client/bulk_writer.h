// Streams a CSV input of any size into the cluster. One thread parses while the caller's thread
// encodes and sends. Memory use is bounded by the number of pending requests.
#pragma once

#include <optional>

#include "client/client.h"
#include "format/csv_reader.h"

namespace spantree {

// Below this, ordinary epochs take a few seconds at most.
inline constexpr uint64_t kMinBulkRowCount = 1'000'000;
// About 1 MB, which the log replicates without fragmenting it.
inline constexpr size_t kRowsPerBulkRequest = 30'000;

// Any input with the two methods of CsvReader.
struct RowSource {
  std::function<std::vector<Update>(size_t max_count)> read_updates;
  std::function<bool()> is_at_end;
  // If set, it makes a call of the others fail that waits for input on the parser's thread.
  std::function<void()> interrupt;
};

// Rows are stored in order, so the stored ones are always a prefix of the input.
struct BulkWriteReport {
  uint64_t stored_row_count = 0;
  // The rows after the stored ones that may have been stored too, in whole requests.
  uint64_t unknown_row_count = 0;
  std::optional<VersionRange> versions;  // Other clients' updates may lie inside.
  std::optional<std::string> error;      // Absent if the whole input was stored.
};

struct BulkWriteOptions {
  size_t rows_per_request = kUpdatesPerBatch;
  // Halves the requests while a node lacks the memory for them, unless one request has the whole
  // input, which then stays atomic. Excludes get_source_offset.
  bool divides_requests = false;
  uint64_t skipped_row_count = 0;  // The rows of the whole input that precede those of the source.
  // Rows that the caller has already taken from the reader. They are sent first.
  std::span<const Update> prefetched_rows;
  // The rows after this many are sent as a bulk run.
  std::optional<uint64_t> bulk_start_row;
  // Called on the parser's thread before the rows are sent. A std::runtime_error ends the input.
  std::function<void(uint64_t parsed_row_count)> on_rows_parsed;
  // Called on the parser's thread after that. Returns the site names to store with these rows.
  std::function<std::string(std::span<const Update>)> take_site_names;
  bool checks_site_names = false;  // As in WriteOptions.
  // Of the job's rows before the input. Each request then has a job_checksum.
  std::optional<uint64_t> job_checksum;
  // Called on the parser's thread after take_site_names. Returns the source_offset of these rows'
  // request. An input without rows sends no request, and so no offset.
  std::function<std::optional<std::string>(std::span<const Update>, bool is_last)>
      get_source_offset;
  // Called after each acknowledgement.
  std::function<void(uint64_t stored_row_count)> on_progress;
  // Polled. Once it returns true, the client cancels its writes, and aborts its calls if the
  // outcome of a request is still unknown after 3 s.
  std::function<bool()> is_interrupted;
};

// Returns the checksum of a job's rows through `rows`, from that of the earlier ones, at first 0.
uint64_t ExtendJobChecksum(uint64_t checksum, std::span<const Update> rows);

// Runs `io_context`, which is the client's, until the input ends or a row or request fails.
BulkWriteReport WriteAllRows(boost::asio::io_context& io_context, Client& client, CsvReader& reader,
                             const BulkWriteOptions& options);
BulkWriteReport WriteAllRows(boost::asio::io_context& io_context, Client& client,
                             const RowSource& source, const BulkWriteOptions& options);

}  // namespace spantree
