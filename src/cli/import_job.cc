#include "cli/import_job.h"

#include "client/bulk_writer.h"
#include "io/checksum.h"

namespace spantree {
namespace {

std::string DeriveJobName(const ImportOptions& options, uint64_t content_hash) {
  const CsvOptions& csv = options.csv;
  std::string option_text =
      fmt::format("{} {} {} {}", options.skipped_row_count, *csv.first_link_id,
                  options.has_site_names ? fmt::to_string(*options.has_site_names) : "detected",
                  csv.layout.column_mapping);
  // Defaults add nothing, so that the keys of stored jobs remain valid.
  if (csv.layout.delimiter) option_text += fmt::format("\ndelimiter={}", *csv.layout.delimiter);
  if (!csv.layout.has_header) option_text += "\nheader=false";
  if (csv.layout.has_row_names == true) option_text += "\nrow_names=true";
  if (!csv.encoding.empty()) option_text += "\nencoding=" + csv.encoding;
  if (csv.constant_cost) option_text += "\ncost=" + csv.constant_cost->ToString();
  return fmt::format("{:016x}", ComputeChecksum(option_text, content_hash));
}

}  // namespace

ImportJob::ImportJob(ClientCommand& command, const ImportOptions& options, ImportSession& session,
                     uint64_t content_hash, bool is_pipe)
    : command_(command),
      options_(options),
      name_(options.job_name.value_or(DeriveJobName(options, content_hash))),
      is_input_identified_(!is_pipe || options.job_name),
      session_(session) {}

void ImportJob::StartJob() {
  const boost::json::value job = command_.SendRequest(
      "POST", fmt::format("/v1/jobs?key={}&session={}&restart={}", ComputeChecksum(name_),
                          session_.id(), options_.restarts_job));
  stored_row_count_ = job.at("update_count").to_number<uint64_t>();
  other_update_count_ = job.at("other_update_count").to_number<uint64_t>();
  if (const boost::json::value* checksum = job.as_object().if_contains("job_checksum")) {
    stored_checksum_ = ParseUnsigned("job_checksum", checksum->as_string());
  }
}

void ImportJob::AllowTakeover() {
  command_.client().AllowJobTakeover({ComputeChecksum(name_), stored_row_count_,
                                      std::bind_front(&ImportSession::SetSession, &session_)});
}

// The log stores the result, so this function is part of its format.
void ImportJob::ExtendChecksum(std::span<const Update> rows) {
  checksum_ = ExtendJobChecksum(checksum_, rows);
}

void ImportJob::CheckResumedRows() const {
  if (stored_checksum_.value_or(checksum_) == checksum_) return;
  throw InputError(
      fmt::format("an interrupted run of this job has stored {} rows, which differ from the first "
                  "rows of this input; pass --restart to apply all rows, or with it --skip-rows {} "
                  "to apply only the later ones",
                  stored_row_count_, options_.skipped_row_count + stored_row_count_));
}

void ImportJob::FinishJob() {
  command_.SendRequest("POST", fmt::format("/v1/jobs/finish?session={}", session_.id()));
}

uint64_t ImportJob::GetResumedRowCount() const {
  if (stored_row_count_ == 0) return 0;
  if (options_.job_name) {
    if (stored_checksum_ || options_.confirms_resumption) return stored_row_count_;
    throw InputError(fmt::format(
        "an interrupted run of this job has stored {} rows without a checksum, as earlier releases "
        "did, so it is unknown whether they are the first rows of this input; {}",
        stored_row_count_, DescribeChoice()));
  }
  std::string cause = fmt::format("has stored {} rows", stored_row_count_);
  if (other_update_count_ > 0) {
    cause += fmt::format(", which {} other update{} may have overwritten since",
                         other_update_count_, other_update_count_ == 1 ? "" : "s");
  }
  if (!is_input_identified_) {
    throw InputError(
        fmt::format("an interrupted pipe with the same beginning {}, and it is "
                    "unknown whether the rest is the same; {}, or pass --restart",
                    cause, DescribeResumption()));
  }
  if (other_update_count_ == 0 || options_.confirms_resumption) return stored_row_count_;
  throw InputError(fmt::format("an interrupted run of this file {}; {}", cause, DescribeChoice()));
}

std::string ImportJob::DescribeChoice() const {
  return fmt::format("pass --resume to continue after row {}, or --restart to apply all rows",
                     options_.skipped_row_count + stored_row_count_);
}

std::string ImportJob::DescribeResumption() const {
  return fmt::format("{}{} to resume",
                     is_input_identified_ ? "run the same command again"
                                          : "send the same rows with --job " + name_,
                     options_.restarts_job ? ", without --restart," : "");
}

}  // namespace spantree
