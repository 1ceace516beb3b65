// Blocking catalog requests to a simulated log of three members.
#pragma once

#include <gtest/gtest.h>

#include "log/log_cluster.h"

namespace spantree {

class CatalogTest : public testing::Test {
 protected:
  Result<wire::CatalogReply> CallCatalog(const wire::CatalogRequest& request) {
    return cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request));
  }
  Result<wire::CatalogReply> StartJob(uint64_t key, SessionId job_session,
                                      bool restarts_job = false) {
    wire::CatalogRequest request;
    request.set_restarts_job(restarts_job);
    request.mutable_start_job()->set_key(key);
    request.mutable_start_job()->set_session(job_session.value);
    return CallCatalog(request);
  }
  uint64_t ResumeJob(uint64_t key) {
    session = cluster.CreateSession().value();
    return StartJob(key, session).value().update_count();
  }
  Result<wire::CatalogReply> AddNames(const std::string& lines) {
    wire::CatalogRequest request;
    request.set_add_site_names(lines);
    return CallCatalog(request);
  }
  Result<wire::CatalogReply> FindAllNames() {
    wire::CatalogRequest request;
    request.mutable_find_site_names();
    return CallCatalog(request);
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  SessionId session;
};

}  // namespace spantree
