#include "cli/file_import.h"

#include <boost/json.hpp>
#include <csignal>

#include "cli/site_name_client.h"
#include "client/bulk_writer.h"
#include "format/csv_validation.h"
#include "format/duplicate_finder.h"
#include "io/checksum.h"

namespace spantree {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

// The first signal lets the pending requests finish, so that the report is exact.
void HandleInterrupt(int signal_number) {
  is_interrupted = 1;
  std::signal(signal_number, SIG_DFL);
}

// Returns the version of all stored updates once it is visible, which makes it the client's floor.
// A linearizable read omits the rows of an open bulk run, and the status may be stale.
Version AwaitStoredVersion(ClientCommand& command) {
  const boost::json::value status = command.SendRequest("GET", "/v1/status");
  const Version version = std::max(command.AnswerQuery(TotalQuery{}).version,
                                   Version(status.at("version").to_number<uint64_t>()));
  command.Await<QueryResults>([&](const auto& callback) {
    command.client().AnswerQueries({TotalQuery{}}, version, callback);
  });
  return version;
}

std::optional<LinkId> FindStoredLinkId(ClientCommand& command, LinkId first_id, uint64_t id_count) {
  LinksQuery query;
  for (uint64_t index = 0; index < id_count; ++index) query.link_ids.push_back(first_id + index);
  const auto response = command.Await<boost::json::value>(
      [&](const auto& callback) { command.client().AnswerAnalysis(query, callback); });
  for (const boost::json::value& result : response.at("results").as_array()) {
    if (result.at("link").is_null()) continue;
    return LinkId(ParseUnsigned("link_id", result.at("link").at("link_id").as_string()));
  }
  return std::nullopt;
}

void CheckLinkIdsAreDistinct(std::span<const Update> rows, uint64_t first_row) {
  std::vector<LinkId> ids;
  for (const Update& row : rows) ids.push_back(row.link.id);
  DuplicateFinder finder;
  finder.AddIds(ids);
  const std::optional<LinkId> id = finder.FindDuplicate(/*thread_count=*/1);
  if (!id) return;
  const auto first = std::ranges::find(ids, *id);
  const auto second = std::find(first + 1, ids.end(), *id);
  throw InputError(fmt::format("row {}: link_id {} appears twice, first in row {}",
                               first_row + (second - ids.begin()), *id,
                               first_row + (first - ids.begin())));
}

struct JobProgress {
  uint64_t stored_row_count = 0;    // By earlier runs.
  uint64_t other_update_count = 0;  // Stored outside the job since its first row.
};

class FileImport {
 public:
  FileImport(ClientCommand& command, ImportOptions options)
      : command_(command), options_(std::move(options)) {
    if (options_.has_site_names.value_or(true)) options_.csv.site_names = &site_names_;
    options_.csv.detects_site_names = !options_.has_site_names.has_value();
    options_.csv.is_stored_name = [this](std::string_view text) {
      return site_name_client_.FetchAllNamesOnce().FindName(HashSiteName(text)) == text;
    };
  }

  void Run() {
    try {
      StoreInput();
    } catch (const std::runtime_error& error) {
      report_.error = error.what();
    }
    if (report_.error) {
      throw std::runtime_error(fmt::format("{}: {}\n{}",
                                           options_.path == "-" ? "stdin" : options_.path,
                                           *report_.error, DescribeStoredRows()));
    }
    try {
      PrintVisibleResult();
      FinishJob();
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("all {} rows were stored, but then: {}",
                                           skipped_row_count_ + report_.stored_row_count,
                                           error.what()));
    }
  }

 private:
  void StoreInput() {
    if (options_.resumes_after_other_updates && options_.job_name == "") {
      throw InputError("--resume excludes --job '', which disables resuming");
    }
    InputFile input(options_.path);
    if (input.is_seekable()) {
      ProgressReporter progress("validating");
      file_rows_ = ValidateCsvFile(input, options_.csv, [&](uint64_t row_count) {
        progress.Update(row_count, input.GetReadFraction());
      });
      CheckSkippedRowCount(file_rows_->row_count);
    }
    CsvReader reader(input.stream(), options_.csv);
    if (options_.has_explicit_first_link_id && reader.HasField(kLinkIdField)) {
      throw InputError(
          "the input has a link_id column; omit --first-link-id, or ignore the column with "
          "--columns link_id=");
    }
    if (options_.job_name != "") ResumeJob(input.FinishHash());
    RowSummary skipped;
    while (reader.SkipRows(std::min<uint64_t>(4096, skipped_row_count_ - skipped.row_count),
                           skipped) > 0) {
    }
    CheckSkippedRowCount(skipped.row_count);
    if (!reader.HasField(kLinkIdField)) StartNumbering();
    WriteRows(reader);
    if (!reader.HasField(kLinkIdField) && options_.replaces_links && !report_.error) {
      WarnOfRemainingLink();
    }
  }

  void CheckSkippedRowCount(uint64_t row_count) const {
    if (skipped_row_count_ <= row_count) return;
    throw InputError(
        fmt::format("cannot skip {} rows: the input has {}", skipped_row_count_, row_count));
  }

  void ResumeJob(uint64_t content_hash) {
    const std::string option_text =
        fmt::format("{} {} {} {}", options_.skipped_row_count, *options_.csv.first_link_id,
                    options_.has_site_names ? fmt::to_string(*options_.has_site_names) : "detected",
                    options_.csv.column_mapping);
    job_name_ = options_.job_name.value_or(
        fmt::format("{:016x}", ComputeChecksum(option_text, content_hash)));
    JobProgress progress = StartJob();
    if (options_.restarts_job) {
      FinishJob();
      progress = StartJob();
    }
    if (progress.stored_row_count == 0) return;
    CheckResumptionIsUnambiguous(progress);
    skipped_row_count_ += progress.stored_row_count;
    fmt::print(stderr,
               "resuming after row {} of an interrupted run; --restart applies all rows again\n",
               skipped_row_count_);
  }

  void CheckResumptionIsUnambiguous(const JobProgress& progress) const {
    if (options_.job_name) return;
    std::string cause = fmt::format("has stored {} rows", progress.stored_row_count);
    if (progress.other_update_count > 0) {
      cause +=
          fmt::format(", which {} other update{} may have overwritten since",
                      progress.other_update_count, progress.other_update_count == 1 ? "" : "s");
    }
    if (!IsInputIdentified()) {
      throw InputError(
          fmt::format("an interrupted pipe with the same beginning {}, and it is "
                      "unknown whether the rest is the same; {}, or pass --restart",
                      cause, DescribeResumption()));
    }
    if (progress.other_update_count == 0 || options_.resumes_after_other_updates) return;
    throw InputError(
        fmt::format("an interrupted run of this file {}; pass --resume to continue after row {}, "
                    "or --restart to apply all rows",
                    cause, skipped_row_count_ + progress.stored_row_count));
  }

  JobProgress StartJob() {
    const boost::json::value session = command_.SendRequest("POST", "/v1/sessions");
    job_session_ = SessionId(ParseUnsigned("session", session.at("session").as_string()));
    command_.client().UseOnlySession(*job_session_);
    const std::string target =
        fmt::format("/v1/jobs?key={}&session={}", ComputeChecksum(job_name_), *job_session_);
    const boost::json::value job = command_.SendRequest("POST", target);
    return {job.at("update_count").to_number<uint64_t>(),
            job.at("other_update_count").to_number<uint64_t>()};
  }

  void FinishJob() {
    if (!job_session_) return;
    command_.SendRequest("POST", fmt::format("/v1/jobs/finish?session={}", *job_session_));
  }

  void StartNumbering() {
    fmt::print(stderr, "no link_id column: rows are numbered from {}\n",
               *options_.csv.first_link_id);
    checks_link_ids_ =
        !options_.replaces_links && AwaitStoredVersion(link_id_checker_) != Version();
    checked_row_count_ = skipped_row_count_;
  }

  // An input that has become shorter does not replace the last links of its predecessor.
  void WarnOfRemainingLink() {
    const LinkId next_id =
        *options_.csv.first_link_id + (skipped_row_count_ + report_.stored_row_count);
    if (!FindStoredLinkId(link_id_checker_, next_id, 1)) return;
    fmt::print(stderr,
               "warning: link {} follows the last row and remains stored; if the input had more "
               "rows before, delete their links\n",
               next_id);
  }

  // Precedes the sending of the rows through `last_row`. It may run on the parser's thread.
  void PrepareRows(uint64_t last_row) {
    while (checks_link_ids_ && checked_row_count_ < last_row) {
      const uint64_t row_count =
          std::min<uint64_t>(kMaxLinksPerQuery, last_row - checked_row_count_);
      if (const std::optional<LinkId> id = FindStoredLinkId(
              link_id_checker_, *options_.csv.first_link_id + checked_row_count_, row_count)) {
        throw InputError(fmt::format(
            "a numbered row would replace the stored link {}; pass --first-link-id or --replace",
            *id));
      }
      checked_row_count_ += row_count;
    }
    site_name_client_.StoreNewNames(site_names_);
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

  void WriteRows(CsvReader& reader) {
    const std::vector<Update> prefetched_rows =
        reader.ReadUpdates(file_rows_ || options_.is_bulk ? 0 : kMinBulkRowCount);
    if (!reader.HasField(kOpField))
      CheckLinkIdsAreDistinct(prefetched_rows, skipped_row_count_ + 1);
    const auto is_put = [](const Update& update) { return update.operation == Operation::kPut; };
    const RowSummary rows =
        file_rows_
            ? RowSummary{file_rows_->row_count - skipped_row_count_, file_rows_->has_only_puts}
            : RowSummary{prefetched_rows.size(), std::ranges::all_of(prefetched_rows, is_put)};
    PrepareRows(skipped_row_count_ + rows.row_count);

    BulkWriteOptions options{.prefetched_rows = prefetched_rows,
                             .bulk_start_row = ChooseBulkStartRow(rows)};
    options.rows_per_request = options_.rows_per_request.value_or(
        options.bulk_start_row ? kRowsPerBulkRequest : kMaxUpdatesPerRequest);
    options.on_rows_parsed = [&](uint64_t row_count) {
      PrepareRows(skipped_row_count_ + row_count);
    };
    ProgressReporter progress("storing");
    options.on_progress = [&](uint64_t row_count) {
      const double fraction =
          static_cast<double>(row_count) / std::max<uint64_t>(1, rows.row_count);
      progress.Update(row_count, file_rows_ ? std::optional(fraction) : std::nullopt);
    };
    options.is_interrupted = [] { return is_interrupted != 0; };
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, HandleInterrupt);
    report_ = WriteAllRows(command_.io_context(), command_.client(), reader, options);
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
  }

  // Of a pipe, only the first block is hashed, which does not identify the rest.
  bool IsInputIdentified() const { return file_rows_ || options_.job_name; }

  std::string DescribeResumption() const {
    const std::string_view exclusion = options_.restarts_job ? ", without --restart," : "";
    if (IsInputIdentified())
      return fmt::format("run the same command again{} to resume", exclusion);
    return fmt::format("send the same rows with --job {}{} to resume", job_name_, exclusion);
  }

  std::string DescribeStoredRows() const {
    if (report_.stored_row_count + report_.unknown_row_count == 0) return "no row was stored";
    const uint64_t last_row = skipped_row_count_ + report_.stored_row_count;
    std::string text =
        report_.stored_row_count == 0
            ? "no row was confirmed as stored"
            : fmt::format("rows {} to {} were stored", skipped_row_count_ + 1, last_row);
    if (report_.unknown_row_count > 0) {
      text += fmt::format(", the outcome of rows {} to {} is unknown", last_row + 1,
                          last_row + report_.unknown_row_count);
    }
    text += ", and no later row was stored; ";
    if (job_session_) return text + DescribeResumption();
    return text +
           fmt::format("continue with --skip-rows {}{}", last_row,
                       report_.unknown_row_count > 0 ? ", which may apply those rows twice" : "");
  }

  void PrintVisibleResult() {
    if (!report_.versions && skipped_row_count_ > 0) AwaitStoredVersion(command_);
    const QueryResults results = command_.AnswerQuery(TotalQuery{});
    const auto& summary = std::get<TreeSummary>(results.results.at(0));
    boost::json::object object = {{"row_count", report_.stored_row_count}};
    if (skipped_row_count_ > 0) object["skipped_row_count"] = skipped_row_count_;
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
  SiteNameTable site_names_;
  SiteNameClient site_name_client_{command_.options()};
  std::optional<RowSummary> file_rows_;  // Absent for a pipe.
  std::string job_name_;
  std::optional<SessionId> job_session_;
  uint64_t skipped_row_count_ = options_.skipped_row_count;
  ClientCommand link_id_checker_{command_.options(), false};
  bool checks_link_ids_ = false;
  uint64_t checked_row_count_ = 0;
  BulkWriteReport report_;
};

}  // namespace

void ImportFile(ClientCommand& command, const ImportOptions& options) {
  FileImport(command, options).Run();
}

}  // namespace spantree
