// The HTTP server over an Api that stores nothing and answers with constants, to measure the HTTP
// layer and its clients alone. Usage: null_api_server PORT. It runs until it is killed.
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "http/http_server.h"

namespace spantree {
namespace {

QueryResults MakeConstantResults(std::span<const Query> queries, Version version) {
  static const Link link{LinkId(UINT64_MAX), SiteId(UINT64_MAX), SiteId(UINT64_MAX),
                         Cost::Parse("12345.67")};
  static const std::array<QueryResult, 3> results_by_query_type = {
      TreeSummary{TotalCost::Parse("140977708.9983")}, InTreeResult{}, PathMaxResult{true, link}};
  QueryResults results{version};
  results.results.reserve(queries.size());
  for (const Query& query : queries)
    results.results.push_back(results_by_query_type[query.index()]);
  return results;
}

class NullApi : public Api {
 public:
  void FoundCluster(uint32_t /*request_id*/, Callback<uint64_t> callback) override { callback(1); }
  void AdministerNodes(const wire::AdminRequest& /*request*/,
                       Callback<wire::NodeList> callback) override {
    callback(wire::NodeList());
  }
  void CreateSession(Callback<SessionId> callback) override { callback(SessionId(1)); }
  void CallBackup(const wire::BackupRequest&, Callback<wire::BackupReply> callback) override {
    callback(unsupported_);
  }
  void CallCatalog(wire::CatalogRequest, Callback<wire::CatalogReply> callback) override {
    callback(unsupported_);
  }
  void Write(WriteRequest request, Callback<VersionRange> callback) override {
    const Version first = version_ + 1;
    version_ = version_ + request.update_count;
    callback(VersionRange{first, version_});
  }
  void AnswerQueries(std::vector<Query> queries, ReadPoint,
                     Callback<QueryResults> callback) override {
    callback(MakeConstantResults(queries, version_));
  }
  void AnswerAnalysis(const AnalysisQuery&, ReadPoint, Callback<AnalysisResult> callback) override {
    callback(unsupported_);
  }
  void StartExport(ReadPoint, Callback<ExportPage> callback) override { callback(unsupported_); }
  void StartLinkExport(const LinkSelection&, ReadPoint, Callback<ExportPage> callback) override {
    callback(unsupported_);
  }
  void StartDiff(Version, ReadPoint, Callback<ExportPage> callback) override {
    callback(unsupported_);
  }
  void CallSnapshots(const SnapshotCall&, Callback<std::vector<SnapshotInfo>> callback) override {
    callback(unsupported_);
  }
  void StartComponentExport(std::optional<Cost>, ReadPoint,
                            Callback<ExportPage> callback) override {
    callback(unsupported_);
  }
  void ContinueExport(ExportCursor, Callback<ExportPage> callback) override {
    callback(unsupported_);
  }
  void ReadChanges(Version, Callback<std::vector<TreeChange>> callback) override {
    callback(unsupported_);
  }
  void GetStatus(StatusDetail /*detail*/, Callback<ClusterStatus> callback) override {
    callback(unsupported_);
  }
  void GetEndpoints(Callback<ClusterEndpoints> callback) override { callback(unsupported_); }
  void GetNodeStatus(Callback<NodeStatus> callback) override { callback(unsupported_); }
  void CheckReadiness(Callback<Version> callback) override { callback(version_); }

 private:
  const Error unsupported_{wire::NOT_FOUND, "null_api_server has only updates and queries"};
  Version version_;
};

void Serve(uint16_t port) {
  NullApi api;
  boost::asio::thread_pool api_thread(1);
  const HttpServer server(
      {.port = port}, api, [&](Task task) { boost::asio::post(api_thread, std::move(task)); },
      [](std::span<const Query> queries, ReadPoint point) {
        return MakeConstantResults(queries, *point.local_version);
      });
  ::pause();
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: null_api_server PORT\n");
    return 1;
  }
  spantree::Serve(static_cast<uint16_t>(std::stoul(argv[1])));
}
