// Long paths whose clients have disconnected.
#include <gmock/gmock.h>

#include <list>
#include <semaphore>
#include <thread>

#include "http/fake_api.h"
#include "http/raw_connection.h"

namespace spantree {
namespace {

using testing::StartsWith;

// The path from site 0 to site N has N links. One of over `max_immediate_link_count` links waits
// for FinishLongPaths.
class PathApi : public FakeApi {
 public:
  explicit PathApi(uint64_t max_immediate_link_count = kMaxShortPathLinkCount)
      : max_immediate_link_count_(max_immediate_link_count) {}

  void AnswerAnalysis(const AnalysisQuery& query, ReadPoint,
                      Callback<AnalysisResult> callback) override {
    const auto& path = std::get<PathQuery>(query);
    if (path.site_b.value > path.max_link_count) {
      callback(Error{wire::TOO_LARGE});
      if (path.max_link_count == max_immediate_link_count_) refusal_signal.release();
      return;
    }
    if (path.site_b.value <= max_immediate_link_count_) return callback(AnalysisResult());
    computed_lengths.push_back(path.site_b.value);
    is_finishing_ ? callback(AnalysisResult()) : callbacks_.push_back(std::move(callback));
    computation_signal.release();
  }

  void FinishLongPaths() {
    Modify([this](State&) {
      is_finishing_ = true;
      for (const auto& callback : std::exchange(callbacks_, {})) callback(AnalysisResult());
    });
  }

  std::counting_semaphore<> refusal_signal{0};
  std::counting_semaphore<> computation_signal{0};
  std::vector<uint64_t> computed_lengths;

 private:
  const uint64_t max_immediate_link_count_;
  std::vector<Callback<AnalysisResult>> callbacks_;
  bool is_finishing_ = false;
};

std::string MakeRequestLine(uint64_t link_count) {
  return fmt::format("GET /v1/tree/path?site_a=0&site_b={}", link_count);
}

TEST(PathQueueTest, AbandonedPathsAreDroppedAndDoNotDelayShortOnes) {
  PathApi api;
  const auto server = api.StartServer();
  std::list<RawConnection> running;
  for (int index = 0; index < 2; ++index) {
    running.emplace_back(*server).SendRequest(MakeRequestLine(10'000));
    api.computation_signal.acquire();
    api.refusal_signal.acquire();
  }
  // One request at a time, so that none is dropped in the queue of short paths.
  for (int index = 0; index < 20; ++index) {
    RawConnection(*server).SendRequest(MakeRequestLine(20'000));
    api.refusal_signal.acquire();
  }
  EXPECT_THAT(RawConnection(*server).Call(MakeRequestLine(300)), StartsWith("200"));

  api.FinishLongPaths();
  for (RawConnection& connection : running) EXPECT_THAT(connection.Receive(), StartsWith("200"));
  EXPECT_THAT(RawConnection(*server).Call(MakeRequestLine(30'000)), StartsWith("200"));
  EXPECT_THAT(api.Modify([&](FakeApi::State&) { return api.computed_lengths; }),
              testing::ElementsAre(10'000, 10'000, 30'000));
}

TEST(PathQueueTest, AbandonedShortPathsAreDropped) {
  constexpr int kPermitCount = 16;
  PathApi api(/*max_immediate_link_count=*/256);
  const auto server = api.StartServer();
  std::list<RawConnection> running;
  for (int index = 0; index < kPermitCount; ++index) {
    running.emplace_back(*server).SendRequest(MakeRequestLine(1000));
    api.computation_signal.acquire();
  }
  for (int index = 0; index < 20; ++index)
    RawConnection(*server).SendRequest(MakeRequestLine(2000));
  int refusal_count = 0;
  while (refusal_count < kPermitCount + 20 &&
         api.refusal_signal.try_acquire_for(std::chrono::seconds(5))) {
    ++refusal_count;
  }
  EXPECT_THAT(RawConnection(*server).Call(MakeRequestLine(200)), StartsWith("200"));
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Beyond kShortPathGracePeriod.

  api.FinishLongPaths();
  for (RawConnection& connection : running) EXPECT_THAT(connection.Receive(), StartsWith("200"));
  EXPECT_THAT(RawConnection(*server).Call(MakeRequestLine(3000)), StartsWith("200"));
  std::vector<uint64_t> expected_lengths(kPermitCount, 1000);
  expected_lengths.push_back(3000);
  EXPECT_EQ(api.Modify([&](FakeApi::State&) { return api.computed_lengths; }), expected_lengths);
}

// Returns the response to a short path that waits for a permit for `wait_duration`.
std::string FetchQueuedShortPath(std::chrono::milliseconds wait_duration, bool is_half_closed) {
  PathApi api(/*max_immediate_link_count=*/256);
  const auto server = api.StartServer();
  std::list<RawConnection> running;
  for (int index = 0; index < 16; ++index) {
    running.emplace_back(*server).SendRequest(MakeRequestLine(1000));
    api.computation_signal.acquire();
  }
  RawConnection queued(*server);
  queued.SendRequest(MakeRequestLine(2000));
  if (is_half_closed) queued.ShutDownWrites();
  std::this_thread::sleep_for(wait_duration);
  api.FinishLongPaths();
  for (RawConnection& connection : running) EXPECT_THAT(connection.Receive(), StartsWith("200"));
  return queued.Receive();
}

TEST(PathQueueTest, ShortPathOfAHalfClosedConnectionSurvivesABriefWait) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::string response =
      FetchQueuedShortPath(std::chrono::milliseconds(20), /*is_half_closed=*/true);
  if (std::chrono::steady_clock::now() - start_time >= std::chrono::milliseconds(300))
    GTEST_SKIP() << "the scheduling delay exceeded kShortPathGracePeriod";
  EXPECT_THAT(response, StartsWith("200"));
}

TEST(PathQueueTest, ShortPathWaitsForOverOneSecond) {
  EXPECT_THAT(FetchQueuedShortPath(std::chrono::milliseconds(1200), /*is_half_closed=*/false),
              StartsWith("200"));
}

}  // namespace
}  // namespace spantree
