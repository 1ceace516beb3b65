#include "bench/run_records.h"

#include <xxhash.h>

#include <boost/json.hpp>

#include "format/csv_table.h"
#include "format/fields.h"
#include "format/file_streams.h"
#include "verify/final_state.h"

namespace spantree::bench {
namespace {

namespace json = boost::json;
using std::filesystem::path;

// Must change whenever the files, or the updates drawn from a seed, change.
constexpr int kFormatVersion = 1;
constexpr std::string_view kRequestsHeader = "is_burst,partition,update_count,first_version";

template <class Value>
std::string FindName(const std::map<std::string, Value>& names, Value value) {
  return std::ranges::find_if(names, [&](const auto& entry) { return entry.second == value; })
      ->first;
}

json::object DescribeWorkload(const workload::WorkloadOptions& options) {
  return {{"name", FindName(workload::GetWorkloadNames(), options.kind)},
          {"graph", FindName(workload::GetTopologyNames(), options.GetTopology())},
          {"sites", options.site_count},
          {"seed", options.seed}};
}

workload::WorkloadOptions ParseWorkload(const json::value& description, size_t thread_count) {
  return {workload::GetWorkloadNames().at(json::value_to<std::string>(description.at("name"))),
          description.at("sites").to_number<uint64_t>(),
          description.at("seed").to_number<uint64_t>(),
          workload::GetTopologyNames().at(json::value_to<std::string>(description.at("graph"))),
          thread_count};
}

std::string ComputeChecksum(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

json::value ReadManifest(const path& directory) {
  const path file = directory / "run.json";
  json::error_code error;
  json::value manifest = json::parse(ReadTextFile(file), error);
  if (!manifest.is_object() || manifest.as_object()["format_version"] != kFormatVersion) {
    throw InputError(
        fmt::format("{} is not JSON with format_version={}", file.string(), kFormatVersion));
  }
  return manifest;
}

std::istringstream ReadCheckedFile(const path& file, const json::value& manifest) {
  std::string text = ReadTextFile(file);
  if (manifest.at("checksums").at(file.filename().string()).as_string() != ComputeChecksum(text)) {
    throw InputError(fmt::format("{} does not match its checksum in run.json", file.string()));
  }
  return std::istringstream(std::move(text));
}

class GeneratedGraph : public verify::InitialGraph {
 public:
  explicit GeneratedGraph(const workload::WorkloadOptions& options)
      : graph_(workload::CreateGraph(options)) {}

  uint64_t GetRowCount() const override { return graph_->link_count(); }
  uint32_t GetSiteCount() const override { return graph_->site_count(); }
  SiteId GetSiteId(uint32_t site_index) const override { return graph_->GetSiteId(site_index); }
  Row GetRow(uint64_t row_index) const override {
    const uint64_t link_index = graph_->GetLinkIndexOfRow(row_index);
    const workload::IndexedLink link = graph_->GetIndexedLink(link_index);
    return {{workload::MakeCost(link.cost_units), graph_->GetLinkId(link_index)},
            static_cast<uint32_t>(link.site_a),
            static_cast<uint32_t>(link.site_b),
            Version(row_index + 1)};
  }

 private:
  std::unique_ptr<workload::SyntheticGraph> graph_;
};

void ReplayRequests(workload::UpdateStream& stream, std::span<const RequestRecord> requests,
                    verify::History& history) {
  std::vector<VersionRange> ranges;
  std::vector<Update> updates;
  for (const RequestRecord& request : requests) {
    for (uint32_t count = 0; count < request.update_count; ++count) {
      const Update update = stream.DrawUpdate();
      if (request.first_version) updates.push_back(update);
    }
    if (request.first_version) ranges.push_back({*request.first_version, request.GetLastVersion()});
    if (updates.size() < verify::History::kUpdatesPerBatch) continue;
    history.AddRequests(ranges, updates);
    ranges.clear();
    updates.clear();
  }
  history.AddRequests(ranges, updates);
}

}  // namespace

void WriteRunRecords(const path& directory, const workload::WorkloadOptions& workload_options,
                     const LoadResult& result) {
  std::string requests = fmt::format("{}\n", kRequestsHeader);
  std::string acknowledgements = "first_version,version\n";
  for (const WriterLog& writer : result.writers) {
    for (const RequestRecord& request : writer.requests) {
      requests += fmt::format("{:d},{},{},{}\n", writer.is_burst, writer.partition_index,
                              request.update_count, request.first_version.value_or(Version(0)));
      if (!request.first_version) continue;
      acknowledgements += fmt::format("{},{}\n", *request.first_version, request.GetLastVersion());
    }
  }
  std::string answers;
  for (const ReaderLog& reader : result.readers) {
    for (const AnswerRecord& answer : reader.answers) {
      answers += verify::FormatAnswers(answer.queries, answer.results);
    }
  }
  OutputFile(directory / "requests.csv").AppendText(requests);
  OutputFile(directory / "acknowledgements.csv").AppendText(acknowledgements);
  OutputFile(directory / "answers.jsonl").AppendText(answers);
  const json::object checksums = {{"requests.csv", ComputeChecksum(requests)},
                                  {"answers.jsonl", ComputeChecksum(answers)}};
  const json::object manifest = {{"format_version", kFormatVersion},
                                 {"workload", DescribeWorkload(workload_options)},
                                 {"partition_count", result.partition_count},
                                 {"stream_seed", result.stream_seed},
                                 {"checksums", checksums}};
  OutputFile(directory / "run.json").AppendText(json::serialize(manifest) + '\n');
}

Version RunRecordReader::ReadGraph(const path& directory, verify::History& history) {
  const auto graph = std::make_shared<GeneratedGraph>(
      ParseWorkload(ReadManifest(directory).at("workload"), thread_count_));
  history.SetInitialGraph(graph);
  return Version(graph->GetRowCount());
}

void RunRecordReader::ReadRun(const path& directory, verify::History& history,
                              verify::Observations& observations) {
  const json::value manifest = ReadManifest(directory);
  const workload::Workload& workload = GetWorkload(manifest.at("workload"));
  std::map<std::pair<bool, uint32_t>, std::vector<RequestRecord>> streams;
  std::istringstream requests = ReadCheckedFile(directory / "requests.csv", manifest);
  ReadCsvTable(requests, kRequestsHeader, [&](CsvFields fields) {
    const bool is_burst = ParseUnsigned("is_burst", fields[0]) != 0;
    const auto partition_index = static_cast<uint32_t>(ParseUnsigned("partition", fields[1]));
    RequestRecord& request = streams[{is_burst, partition_index}].emplace_back();
    request.update_count = static_cast<uint32_t>(ParseUnsigned("update_count", fields[2]));
    const Version first_version(ParseUnsigned("first_version", fields[3]));
    if (first_version != Version(0)) request.first_version = first_version;
  });
  RunInParallel(streams.size(), thread_count_, [&](size_t index) {
    const auto& [key, stream_requests] = *std::next(streams.begin(), static_cast<ptrdiff_t>(index));
    const auto [is_burst, partition_index] = key;
    const workload::Partition partition{partition_index,
                                        manifest.at("partition_count").to_number<uint32_t>(),
                                        manifest.at("stream_seed").to_number<uint64_t>()};
    const auto stream =
        is_burst ? workload.CreateBurstStream(partition) : workload.CreateUpdateStream(partition);
    ReplayRequests(*stream, stream_requests, history);
  });

  std::istringstream answers = ReadCheckedFile(directory / "answers.jsonl", manifest);
  verify::ReadAnswers(answers, observations);
}

const workload::Workload& RunRecordReader::GetWorkload(const json::value& description) {
  if (std::string text = json::serialize(description); text != workload_description_) {
    workload::WorkloadOptions options = ParseWorkload(description, thread_count_);
    options.cache_directory = cache_directory_;
    workload_.emplace(options);
    workload_description_ = std::move(text);
  }
  return *workload_;
}

}  // namespace spantree::bench
