// The records of a run, from which it is verified. Updates are not stored: they are drawn again
// from the recorded seeds, so the records of any run are small enough to copy between machines.
// docs/benchmarking.md describes the files.
#pragma once

#include <boost/json/value.hpp>
#include <filesystem>

#include "bench/load_generator.h"
#include "verify/verifier.h"

namespace spantree::bench {

// `directory` exists.
void WriteRunRecords(const std::filesystem::path& directory,
                     const workload::WorkloadOptions& workload_options, const LoadResult& result);

// Every method throws InputError for records that are missing or malformed.
class RunRecordReader {
 public:
  explicit RunRecordReader(size_t thread_count, std::string cache_directory = {})
      : thread_count_(thread_count), cache_directory_(std::move(cache_directory)) {}

  // Sets the run's graph as the initial graph of the empty `history`. Returns its last version.
  Version ReadGraph(const std::filesystem::path& directory, verify::History& history);
  // Adds the run's acknowledged updates and sampled answers.
  void ReadRun(const std::filesystem::path& directory, verify::History& history,
               verify::Observations& observations);

 private:
  const workload::Workload& GetWorkload(const boost::json::value& description);

  const size_t thread_count_;
  const std::string cache_directory_;
  // The generators of one run share a workload, which takes seconds to build.
  std::string workload_description_;
  std::optional<workload::Workload> workload_;
};

}  // namespace spantree::bench
