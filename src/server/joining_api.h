// The Api of a node that has not joined. It forwards requests to found the cluster, and fails every
// other call with what the node waits for.
#pragma once

#include "cluster/control/joiner.h"
#include "cluster/gateway/api.h"

namespace spantree {

class JoiningApi : public Joiner, public Api {
 public:
  using Joiner::Joiner;

  void FoundCluster(uint32_t request_id, Callback<uint64_t> callback) override {
    RequestFounding(request_id, callback);
  }
  void GetNodeStatus(Callback<NodeStatus> callback) override { callback(NodeStatus()); }

  void AdministerNodes(const wire::AdminRequest& /*request*/,
                       Callback<wire::NodeList> callback) override {
    callback(MakeError());
  }
  void CreateSession(Callback<SessionId> callback) override { callback(MakeError()); }
  void CallCatalog(wire::CatalogRequest /*request*/,
                   Callback<wire::CatalogReply> callback) override {
    callback(MakeError());
  }
  void Write(WriteRequest /*request*/, Callback<VersionRange> callback) override {
    callback(MakeError());
  }
  void AnswerQueries(std::vector<Query> /*queries*/, ReadPoint /*point*/,
                     Callback<QueryResults> callback) override {
    callback(MakeError());
  }
  void AnswerAnalysis(const AnalysisQuery& /*query*/, ReadPoint /*point*/,
                      Callback<AnalysisResult> callback) override {
    callback(MakeError());
  }
  void StartExport(ReadPoint /*point*/, Callback<ExportPage> callback) override {
    callback(MakeError());
  }
  void StartLinkExport(const LinkSelection& /*selection*/, ReadPoint /*point*/,
                       Callback<ExportPage> callback) override {
    callback(MakeError());
  }
  void StartDiff(Version /*from_version*/, ReadPoint /*point*/,
                 Callback<ExportPage> callback) override {
    callback(MakeError());
  }
  void CallSnapshots(const SnapshotCall& /*call*/,
                     Callback<std::vector<SnapshotInfo>> callback) override {
    callback(MakeError());
  }
  void StartComponentExport(std::optional<Cost> /*max_cost*/, ReadPoint /*point*/,
                            Callback<ExportPage> callback) override {
    callback(MakeError());
  }
  void ContinueExport(ExportCursor /*cursor*/, Callback<ExportPage> callback) override {
    callback(MakeError());
  }
  void ReadChanges(Version /*from_version*/, Callback<std::vector<TreeChange>> callback) override {
    callback(MakeError());
  }
  void CallBackup(const wire::BackupRequest& /*request*/,
                  Callback<wire::BackupReply> callback) override {
    callback(MakeError());
  }
  void GetStatus(StatusDetail /*detail*/, Callback<ClusterStatus> callback) override {
    callback(MakeError());
  }
  void GetEndpoints(Callback<ClusterEndpoints> callback) override { callback(MakeError()); }
  void CheckReadiness(Callback<Version> callback) override { callback(MakeError()); }

 private:
  Error MakeError() const { return {wire::UNAVAILABLE, "this node is " + DescribeWait()}; }
};

}  // namespace spantree
