#include "cli/file_import.h"

#include <boost/json.hpp>

#include "cli/availability.h"
#include "cli/import_job.h"
#include "cli/import_session.h"
#include "cli/import_signals.h"
#include "cli/numbered_rows.h"
#include "cli/site_name_client.h"
#include "client/bulk_writer.h"
#include "client/call_error.h"
#include "client/retention.h"
#include "format/csv_validation.h"
#include "format/distinct_link_ids.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

constexpr size_t kMaxParserThreadCount = 4;
constexpr uint64_t kRowsPerSkip = 4096;
constexpr std::string_view kUnknownRetentionText =
    "it is unknown whether the cluster still has the acknowledged rows: it does, unless it was "
    "restored, recovered or replaced meanwhile; in that case do not pass --skip-rows";

class FileImport {
 public:
  FileImport(ClientCommand& command, ImportOptions options)
      : command_(command), options_(std::move(options)) {
    options_.UseSiteNameCollector(site_names_);
  }

  void RunImport() {
    try {
      StoreInput();
    } catch (const std::runtime_error& error) {
      report_.error = error.what();
    }
    if (report_.error) {
      throw std::runtime_error(
          fmt::format("{}: {}\n{}", options_.GetInputName(), *report_.error, DescribeStoredRows()));
    }
    try {
      const ImportSignals signals(
          fmt::format("error: {}\n", DescribeFinalError("interrupted", Retention::kUnknown)), 1);
      if (ImportSignals::IsInterrupted()) throw std::runtime_error("interrupted");
      if (numbered_rows_) numbered_rows_->WarnOfRemainingLink(GetLastStoredRow());
      PrintVisibleResult();
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(DescribeFinalError(error.what(), CheckRetentionAfter(error)));
    }
    if (job_) FinishJob();
  }

 private:
  // The request may remove the job's count although it fails. A failing exit status would then
  // invite a rerun that applies all rows again.
  void FinishJob() try {
    const ImportSignals signals(DescribeUnfinishedJob("interrupted"), 0);
    if (ImportSignals::IsInterrupted()) throw std::runtime_error("interrupted");
    job_->FinishJob();
  } catch (const std::runtime_error& error) {
    if (CheckRetentionAfter(error) == Retention::kLost)
      throw std::runtime_error(DescribeFinalError(error.what(), Retention::kLost));
    fmt::print(stderr, "{}", DescribeUnfinishedJob(error.what()));
  }

  std::string DescribeUnfinishedJob(std::string_view cause) const {
    return fmt::format(
        "warning: all {} rows were stored, so do not run the command again, but the end of its job "
        "is unconfirmed: {}\nto apply the same input once more later, pass --restart\n",
        GetLastStoredRow(), cause);
  }

  void StoreInput() {
    if (options_.confirms_resumption && options_.job_name == "") {
      throw InputError("--resume excludes --job '', which disables resuming");
    }
    InputFile input(options_.path);
    options_.csv.is_pipe = input.is_pipe();
    if (input.is_seekable()) {
      ProgressReporter progress("validating");
      file_rows_ = ValidateCsvFile(input, options_.csv, [&](uint64_t row_count) {
        CheckAtomicRowCount(row_count - std::min(row_count, skipped_row_count_));
        progress.ReportRows(row_count, input.GetReadFraction());
      });
      CheckSkippedRowCount(file_rows_->row_count);
    }
    CsvReader reader(input.stream(), options_.csv);
    ignored_columns_ = reader.ListIgnoredColumns();
    options_.CheckLinkIdColumn(reader);
    if (options_.job_name != "") OpenJob(input.FinishHash());
    if (!file_rows_ && reader.NeedsDistinctIds()) pipe_link_ids_.emplace();
    SkipRows(reader);
    if (job_) SkipResumedRows(reader);
    if (!reader.HasField(kLinkIdField)) {
      numbered_rows_.emplace(command_.options(), options_, skipped_row_count_);
      if (!options_.replaces_links) numbered_rows_->GuardIds(OpenSessionOnce().id());
    }
    WriteRows(input, reader);
    // Freeing gigabytes stalls a virtual machine's network for seconds (journal/early-stall.md).
    // Here that overlaps the wait for the result.
    pipe_link_ids_.reset();
    ReleaseFreeMemory(/*peak_array_bytes=*/0);
  }

  void CheckSkippedRowCount(uint64_t row_count) const {
    if (skipped_row_count_ <= row_count) return;
    throw InputError(
        fmt::format("cannot skip {} rows: the input has {}", skipped_row_count_, row_count));
  }

  void CheckAtomicRowCount(uint64_t row_count) const {
    if (!options_.is_atomic || row_count <= kMaxUpdatesPerRequest) return;
    throw InputError(
        fmt::format("the input has more than {} rows, which is the limit of --atomic; divide it, "
                    "or omit the flag",
                    kMaxUpdatesPerRequest));
  }

  ImportSession& OpenSessionOnce() {
    if (!session_) session_.emplace(command_);
    return *session_;
  }

  void OpenJob(uint64_t content_hash) {
    // Only then can two values of --decimal-separator give different costs for the same content.
    if (file_rows_ && file_rows_->has_thousands_separators) {
      content_hash += static_cast<uint64_t>(options_.csv.decimal_separator);
    }
    job_.emplace(command_, options_, OpenSessionOnce(), content_hash, /*is_pipe=*/!file_rows_);
    if (!options_.restarts_job) job_->StartJob();
  }

  void SkipResumedRows(CsvReader& reader) {
    const uint64_t resumed_row_count = job_->GetResumedRowCount();
    if (resumed_row_count == 0) return;
    for (uint64_t remaining_count = resumed_row_count; remaining_count > 0;) {
      const std::vector<Update> rows =
          ReadRows(reader, std::min<uint64_t>(kRowsPerSkip, remaining_count));
      if (rows.empty()) {
        throw InputError(fmt::format(
            "an interrupted run of this job has stored {} rows, but the input has only {}; pass "
            "--restart to apply all rows",
            resumed_row_count, resumed_row_count - remaining_count));
      }
      job_->ExtendChecksum(rows);
      remaining_count -= rows.size();
    }
    job_->CheckResumedRows();
    if (options_.is_atomic && !ReadRows(reader, 1).empty()) {
      throw InputError(fmt::format(
          "an interrupted run without --atomic has stored {} rows of this input; pass --restart to "
          "apply all rows as one request, or omit --atomic to resume",
          resumed_row_count));
    }
    skipped_row_count_ += resumed_row_count;
    fmt::print(stderr,
               "resuming after row {} of an interrupted run; --restart applies all rows again\n",
               skipped_row_count_);
  }

  void SkipRows(CsvReader& reader) {
    RowSummary rows;
    while (reader.SkipRows(std::min<uint64_t>(kRowsPerSkip, skipped_row_count_ - rows.row_count),
                           rows) > 0) {
      if (pipe_link_ids_) pipe_link_ids_->AddIds(rows.link_ids);
    }
    CheckSkippedRowCount(rows.row_count);
  }

  // This and PrepareRows also run on the parser's thread.
  std::vector<Update> ReadRows(CsvReader& reader, size_t max_count) {
    std::vector<Update> rows = reader.ReadUpdates(max_count);
    // The validation of a file has preceded these rows, so their ids are final.
    if (!file_rows_) CheckPipeHasNoRevisedName(site_names_);
    if (!pipe_link_ids_) return rows;
    std::vector<LinkId> ids(rows.size());
    std::ranges::transform(rows, ids.begin(), [](const Update& row) { return row.link.id; });
    pipe_link_ids_->AddIds(ids);
    return rows;
  }

  size_t GetRowsPerRequest(bool is_bulk) const {
    return options_.rows_per_request.value_or(is_bulk ? kRowsPerBulkRequest : kUpdatesPerBatch);
  }

  // Precedes the sending of the first `row_count` rows after the skipped ones.
  void PrepareRows(uint64_t row_count) {
    if (numbered_rows_) numbered_rows_->CheckIdsAreUnused(skipped_row_count_ + row_count);
    // A single request is atomic, so a refusal of its names stores nothing either. A restart of the
    // job precedes that request.
    const bool is_single_request =
        file_rows_ && file_rows_->row_count <= GetRowsPerRequest(options_.is_bulk == true);
    site_name_client_.AddNewNames(site_names_.table(),
                                  /*needs_check=*/!is_single_request || options_.restarts_job);
  }

  // A bulk run rebuilds the forest, so it must be large relative to that. Of a pipe, `rows` is only
  // the start, and its run begins once it has proved that large.
  std::optional<uint64_t> ChooseBulkStartRow(const RowSummary& rows) {
    if (options_.is_bulk) return *options_.is_bulk ? std::optional<uint64_t>(0) : std::nullopt;
    if (!rows.has_only_puts || rows.row_count < kMinBulkRowCount) return std::nullopt;
    const QueryResults results = command_.AnswerQuery(TotalQuery{});
    const uint64_t site_count = std::get<TreeSummary>(results.results.at(0)).site_count;
    if (rows.row_count >= site_count) return 0;
    return file_rows_ ? std::nullopt : std::optional(site_count - rows.row_count);
  }

  // These rows of a pipe are validated before any is stored, and choose the mode.
  size_t GetPrefetchedRowCount() const {
    if (file_rows_) return 0;
    return options_.is_atomic ? kMaxUpdatesPerRequest + 1 : options_.prefetched_row_count;
  }

  void WriteRows(const InputFile& input, CsvReader& reader) {
    const std::vector<Update> prefetched_rows = ReadRows(reader, GetPrefetchedRowCount());
    const auto is_put = [](const Update& update) { return update.operation == Operation::kPut; };
    const RowSummary rows =
        file_rows_
            ? RowSummary{file_rows_->row_count - skipped_row_count_, file_rows_->has_only_puts}
            : RowSummary{prefetched_rows.size(), std::ranges::all_of(prefetched_rows, is_put)};
    CheckAtomicRowCount(rows.row_count);
    PrepareRows(rows.row_count);
    // Only now, so that a refused command leaves the job's count.
    if (job_ && options_.restarts_job) job_->StartJob();
    // A link id guard would end with its session.
    if (job_ && (!numbered_rows_ || options_.replaces_links)) job_->AllowTakeover();

    BulkWriteOptions options{.prefetched_rows = prefetched_rows,
                             .bulk_start_row = ChooseBulkStartRow(rows)};
    has_requested_bulk_run_ = options.bulk_start_row.has_value();
    options.rows_per_request = GetRowsPerRequest(has_requested_bulk_run_);
    options.divides_requests = !options_.rows_per_request;
    options.skipped_row_count = skipped_row_count_;
    options.on_rows_parsed = [&](uint64_t row_count) { PrepareRows(row_count); };
    options.take_site_names = [&](std::span<const Update> batch) {
      return site_name_client_.TakeUnsentNames(site_names_.table(), batch);
    };
    // Other clients may have stored look-alikes since the validation.
    options.checks_site_names = !options_.has_literal_names;
    if (job_) options.job_checksum = job_->checksum();
    ProgressReporter progress("storing");
    options.on_progress = [&](uint64_t row_count) {
      const double fraction =
          static_cast<double>(row_count) / std::max<uint64_t>(1, rows.row_count);
      progress.ReportRows(row_count, file_rows_ ? std::optional(fraction) : std::nullopt);
    };
    options.is_interrupted = ImportSignals::IsInterrupted;
    const ImportSignals signals(input);
    uint64_t read_row_count = 0;
    const auto read_rows = [&](size_t max_count) {
      std::vector<Update> batch = ReadRows(reader, max_count);
      read_row_count += batch.size();
      return batch;
    };
    // Blank lines or a footer may follow the last row of a file.
    const auto is_at_end = [&] {
      return (file_rows_ && read_row_count == rows.row_count) || reader.IsAtEnd();
    };
    const RowSource source{read_rows, is_at_end, [&] { input.InterruptPipe(); }};
    report_ = WriteAllRows(command_.io_context(), command_.client(), source, options);
  }

  uint64_t GetLastStoredRow() const { return skipped_row_count_ + report_.stored_row_count; }

  Retention CheckRowRetention() const {
    if (!report_.versions) return Retention::kUnknown;
    return CheckRetention(command_.options(), report_.versions->last,
                          command_.client().GetFirstClusterId());
  }

  Retention CheckRetentionAfter(const std::runtime_error& error) const {
    const auto* call_error = dynamic_cast<const CallError*>(&error);
    const bool is_lost = call_error != nullptr && call_error->code() == wire::HISTORY_TRUNCATED;
    return is_lost ? Retention::kLost : CheckRowRetention();
  }

  // Another run of the job ends this session, and removes the job's count when it completes.
  // This run learns of that only by a request, which need not follow.
  std::string DescribeJobRerun() const {
    return "if another run has completed the input, a rerun applies all rows again; otherwise " +
           job_->DescribeResumption();
  }

  // The count of a job is in the log, and is lost together with the rows.
  std::string DescribeLostRows() const {
    return fmt::format(
        "rows 1 to {} may have been lost by a restore, a recovery or a new cluster; {}",
        GetLastStoredRow(),
        job_ ? job_->DescribeResumption() : "send them again, without --skip-rows");
  }

  // For a failure after the last acknowledgement.
  std::string DescribeFinalError(std::string_view cause, Retention retention) const {
    if (retention == Retention::kLost) return fmt::format("{}\n{}", cause, DescribeLostRows());
    const std::string rerun = job_ ? DescribeJobRerun() : "a rerun applies all rows again";
    if (retention == Retention::kRetained) {
      return fmt::format("all {} rows were stored, but then: {}\n{}", GetLastStoredRow(), cause,
                         rerun);
    }
    return fmt::format("all {} rows were acknowledged, but then: {}\n{}\n{}", GetLastStoredRow(),
                       cause, rerun, kUnknownRetentionText);
  }

  std::string DescribeStoredRows() const {
    const Retention retention = CheckRowRetention();
    if (retention == Retention::kLost) return DescribeLostRows();
    if (retention == Retention::kRetained || !report_.versions) return DescribeProgress("stored");
    return fmt::format("{}\n{}", DescribeProgress("acknowledged"), kUnknownRetentionText);
  }

  std::string DescribeProgress(std::string_view row_state) const {
    if (report_.stored_row_count + report_.unknown_row_count == 0) return "no row was stored";
    const uint64_t last_row = GetLastStoredRow();
    std::string text =
        report_.stored_row_count == 0
            ? "no row was confirmed as stored"
            : fmt::format("rows {} to {} were {}", skipped_row_count_ + 1, last_row, row_state);
    if (report_.unknown_row_count > 0) {
      text += fmt::format(", the outcome of rows {} to {} is unknown", last_row + 1,
                          last_row + report_.unknown_row_count);
    }
    text += ", and no later row was stored";
    if (job_) return fmt::format("{} by this run; {}", text, DescribeJobRerun());
    return text +
           fmt::format("; continue with --skip-rows {}{}", last_row,
                       report_.unknown_row_count > 0 ? ", which may apply those rows twice" : "");
  }

  void PrintVisibleResult() {
    if (!report_.versions && skipped_row_count_ > 0) command_.AwaitStoredVersion();
    const QueryResults results = command_.AnswerQuery(TotalQuery{});
    if (has_requested_bulk_run_) WaitUntilAvailable(command_);
    const auto& summary = std::get<TreeSummary>(results.results.at(0));
    boost::json::object object = {{"row_count", report_.stored_row_count}};
    if (skipped_row_count_ > 0) object["skipped_row_count"] = skipped_row_count_;
    if (!ignored_columns_.empty())
      object["ignored_columns"] = boost::json::value_from(ignored_columns_);
    if (report_.versions) {
      object["first_version"] = report_.versions->first.value;
      object["last_version"] = report_.versions->last.value;
    }
    object.insert({{"version", results.version.value},
                   {"total_cost", summary.total_cost.ToString()},
                   {"link_count", summary.link_count},
                   {"site_count", summary.site_count},
                   {"component_count", summary.component_count}});
    PrintObject(command_, serialize(object) + '\n');
  }

  ClientCommand& command_;
  ImportOptions options_;
  SiteNameClient site_name_client_{command_.options()};
  SiteNameCollector site_names_ = site_name_client_.MakeCollector(options_.has_literal_names);
  std::optional<RowSummary> file_rows_;  // Absent for a pipe.
  std::vector<std::string> ignored_columns_;
  std::optional<DistinctLinkIds> pipe_link_ids_;
  std::optional<ImportSession> session_;
  std::optional<ImportJob> job_;
  std::optional<NumberedRows> numbered_rows_;
  uint64_t skipped_row_count_ = options_.skipped_row_count;
  bool has_requested_bulk_run_ = false;
  BulkWriteReport report_;
};

}  // namespace

void ImportFile(ClientCommand& command, const ImportOptions& options) {
  // The other cores send, and run the producer of a pipe.
  SetComputeThreadCount(std::clamp<size_t>(GetCoreCount() / 2, 1, kMaxParserThreadCount));
  FileImport(command, options).RunImport();
}

}  // namespace spantree
