// The job (log/catalog.h) within which an import writes. Its key is the input's hash, so the
// cluster knows how many rows an earlier run has stored. By default they are skipped only if no
// other update, which could have overwritten them, has been stored. The job also keeps a checksum
// of those rows, so that an input with the same name but other rows is not resumed. A named job
// without a checksum resumes only with --resume.
#pragma once

#include "cli/client_command.h"
#include "cli/import_options.h"
#include "cli/import_session.h"

namespace spantree {

class ImportJob {
 public:
  // Of a pipe, `content_hash` covers only the first block. The references must outlive the job.
  ImportJob(ClientCommand& command, const ImportOptions& options, ImportSession& session,
            uint64_t content_hash, bool is_pipe);

  // Ends the job's previous session. With --restart, it also erases the job's count.
  void StartJob();
  // As in Client::AllowJobTakeover. It follows StartJob, and precedes the first write.
  void AllowTakeover();
  // Returns the number of rows that earlier runs have stored. Throws InputError if skipping them
  // needs the user's decision.
  uint64_t GetResumedRowCount() const;
  // Takes the job's rows in order, from its first.
  void ExtendChecksum(std::span<const Update> rows);
  uint64_t checksum() const { return checksum_; }
  // Follows ExtendChecksum of the resumed rows. Throws InputError unless they are the stored ones.
  void CheckResumedRows() const;
  void FinishJob();
  // Tells the user how to resume this job.
  std::string DescribeResumption() const;

 private:
  std::string DescribeChoice() const;

  ClientCommand& command_;
  const ImportOptions& options_;
  std::string name_;
  bool is_input_identified_;
  ImportSession& session_;
  uint64_t stored_row_count_ = 0;
  uint64_t other_update_count_ = 0;  // Stored outside the job since its first row.
  std::optional<uint64_t> stored_checksum_;
  uint64_t checksum_ = 0;
};

}  // namespace spantree
