#include "client/bulk_writer.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "client/transport.h"
#include "io/checksum.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxPendingRows = 8 * kUpdatesPerBatch;
constexpr size_t kMinDividedRowCount = 1000;
// Well below the attempt timeout, and the time for which the log holds an early sequence.
constexpr auto kTargetBulkLatency = std::chrono::milliseconds(200);
constexpr double kWindowStep = 0.25;
constexpr double kMinBulkWindow = 2;
constexpr auto kInterruptionPollInterval = std::chrono::milliseconds(20);
// Covers an election, after which the outcome of the pending requests is known.
constexpr auto kInterruptionTimeout = std::chrono::seconds(3);

class BulkWriter {
 public:
  BulkWriter(asio::io_context& io_context, Client& client, const RowSource& source,
             const BulkWriteOptions& options)
      : io_context_(io_context), client_(client), source_(source), options_(options) {}

  BulkWriteReport Run() {
    ReadNextBatch();
    io_context_.restart();
    while (is_reading_ || pending_request_count_ > 0) {
      io_context_.run_one_for(kInterruptionPollInterval);
      HandleInterruption();
    }
    report_.unknown_row_count =
        std::max(last_unknown_row_, report_.stored_row_count) - report_.stored_row_count;
    return report_;
  }

 private:
  struct Batch {
    std::vector<Update> updates;
    std::string site_names;
    std::optional<uint64_t> earlier_job_checksum;  // Of the rows before `updates`.
    std::optional<uint64_t> job_checksum;
    std::optional<std::string> source_offset;
    bool is_last = false;
    std::optional<std::string> error;
  };

  void HandleInterruption() {
    if (!options_.is_interrupted || !options_.is_interrupted()) return;
    if (!report_.error) report_.error = "interrupted";
    if (!abort_time_) {
      abort_time_ = Clock::now() + kInterruptionTimeout;
      client_.CancelWrites();
    } else if (Clock::now() >= *abort_time_) {
      abort_time_ = Clock::time_point::max();
      client_.AbortCalls();
    }
  }

  void ReadNextBatch() {
    if (is_reading_ || is_at_end_ || !unsent_batches_.empty() || report_.error ||
        pending_request_count_ >= GetWindow()) {
      return;
    }
    is_reading_ = true;
    asio::post(parser_thread_, [this, work = asio::make_work_guard(io_context_)] {
      asio::post(io_context_, [this, batch = ParseBatch()]() mutable {
        is_reading_ = false;
        unsent_batches_.push_back(std::move(batch));
        SendBatches();
      });
    });
  }

  Batch ParseBatch() {
    try {
      const auto prefix =
          prefetched_rows_.first(std::min(prefetched_rows_.size(), options_.rows_per_request));
      prefetched_rows_ = prefetched_rows_.subspan(prefix.size());
      Batch batch{source_.read_updates(options_.rows_per_request - prefix.size())};
      batch.updates.insert(batch.updates.begin(), prefix.begin(), prefix.end());
      batch.is_last = prefetched_rows_.empty() && source_.is_at_end();
      parsed_row_count_ += batch.updates.size();
      if (options_.on_rows_parsed) options_.on_rows_parsed(parsed_row_count_);
      if (options_.take_site_names) batch.site_names = options_.take_site_names(batch.updates);
      if (job_checksum_) {
        batch.earlier_job_checksum = job_checksum_;
        batch.job_checksum = job_checksum_ = ExtendJobChecksum(*job_checksum_, batch.updates);
      }
      if (options_.get_source_offset && !batch.updates.empty()) {
        batch.source_offset = options_.get_source_offset(batch.updates, batch.is_last);
      }
      return batch;
    } catch (const std::runtime_error& error) {
      return {.error = error.what()};
    }
  }

  // The refused batches precede all unsent ones, so nothing is sent until the last has returned.
  void SendBatches() {
    HandleInterruption();
    if (pending_request_count_ == 0) refused_batch_count_ = 0;
    // After a failure the client would open a new session, and a batch would leave a gap.
    while (!report_.error && !unsent_batches_.empty() && refused_batch_count_ == 0 &&
           pending_request_count_ < GetWindow()) {
      SendBatch(std::make_shared<Batch>(TakeUnsentBatch()));
    }
    ReadNextBatch();
  }

  // The first part of a divided batch has all its site names.
  Batch TakeUnsentBatch() {
    Batch& first = unsent_batches_.front();
    if (first.updates.size() <= max_row_count_) {
      Batch batch = std::move(first);
      unsent_batches_.pop_front();
      return batch;
    }
    const auto end = first.updates.begin() + static_cast<ptrdiff_t>(max_row_count_);
    Batch part{{first.updates.begin(), end},
               std::exchange(first.site_names, {}),
               first.earlier_job_checksum};
    first.updates.erase(first.updates.begin(), end);
    if (part.earlier_job_checksum) {
      part.job_checksum = first.earlier_job_checksum =
          ExtendJobChecksum(*part.earlier_job_checksum, part.updates);
    }
    return part;
  }

  void SendBatch(const std::shared_ptr<Batch>& batch) {
    report_.error = batch->error;
    is_at_end_ |= batch->updates.empty();
    if (batch->updates.empty()) return;
    ++pending_request_count_;
    sent_row_count_ += batch->updates.size();
    const bool is_whole_input =
        batch->is_last && options_.skipped_row_count + sent_row_count_ <= options_.rows_per_request;
    const bool is_divisible = options_.divides_requests && !is_whole_input;
    ReadNextBatch();  // Overlaps with the encoding in Write.
    const WriteOptions write_options{batch->site_names,    GetBulkRole(*batch),
                                     batch->job_checksum,  options_.checks_site_names,
                                     batch->source_offset, is_divisible};
    client_.WriteInBulk(batch->updates, write_options,
                        [this, batch = is_divisible ? batch : nullptr, last_row = sent_row_count_,
                         start_time = Clock::now()](const Result<VersionRange>& range) {
                          AdaptBulkWindow(Clock::now() - start_time);
                          --pending_request_count_;
                          if (range) {
                            RecordSuccess(last_row, *range);
                          } else if (!batch || !RequeueBatch(*batch, range.error())) {
                            RecordError(last_row, range.error());
                          }
                          SendBatches();
                        });
  }

  // A refused request and all later ones fail together, in order. Returns false if smaller requests
  // are no remedy for `error`.
  bool RequeueBatch(Batch& batch, const Error& error) {
    if (report_.error || !IsSizeRefusal(error)) return false;
    if (refused_batch_count_ == 0) {
      if (batch.updates.size() < 2 * kMinDividedRowCount) return false;
      max_row_count_ = (batch.updates.size() + 1) / 2;
    }
    sent_row_count_ -= batch.updates.size();
    unsent_batches_.insert(unsent_batches_.begin() + refused_batch_count_++, std::move(batch));
    return true;
  }

  bool IsInBulkRun() const {
    return sent_row_count_ > options_.bulk_start_row.value_or(UINT64_MAX);
  }

  BulkRole GetBulkRole(const Batch& batch) const {
    if (!IsInBulkRun()) return BulkRole::kNone;
    return batch.is_last ? BulkRole::kEnd : BulkRole::kContinuation;
  }

  // Outside a run, a request is pending until its epoch commits, so the pending rows limit the size
  // of epochs and with it the throughput.
  size_t GetWindow() const {
    const size_t limit =
        std::clamp<size_t>(kMaxPendingRows / options_.rows_per_request, 1, kMaxPipelinedWrites);
    return IsInBulkRun() ? std::min(limit, static_cast<size_t>(bulk_window_)) : limit;
  }

  // A run is answered as fast as it is stored, so latency beyond the target is only queueing. The
  // window starts small, since full load at once stalls nodes whose buffers are not yet resident.
  void AdaptBulkWindow(Clock::duration latency) {
    bulk_window_ += latency < kTargetBulkLatency ? kWindowStep : -kWindowStep;
    bulk_window_ = std::clamp<double>(bulk_window_, kMinBulkWindow, kMaxPipelinedWrites);
  }

  void RecordSuccess(uint64_t last_row, VersionRange range) {
    const VersionRange previous = report_.versions.value_or(range);
    report_.versions = {std::min(previous.first, range.first), std::max(previous.last, range.last)};
    report_.stored_row_count = std::max(report_.stored_row_count, last_row);
    if (options_.on_progress) options_.on_progress(report_.stored_row_count);
  }

  void RecordError(uint64_t last_row, const Error& error) {
    if (!report_.error) report_.error = error.message;
    if (source_.interrupt) source_.interrupt();
    if (error.code == wire::OUTCOME_UNKNOWN) last_unknown_row_ = last_row;
  }

  asio::io_context& io_context_;
  Client& client_;
  const RowSource& source_;
  const BulkWriteOptions& options_;
  std::span<const Update> prefetched_rows_ = options_.prefetched_rows;
  std::optional<uint64_t> job_checksum_ = options_.job_checksum;  // Of the parsed rows.
  std::deque<Batch> unsent_batches_;
  int refused_batch_count_ = 0;  // At the front of `unsent_batches_`, while requests are pending.
  size_t max_row_count_ = options_.rows_per_request;
  BulkWriteReport report_;
  uint64_t parsed_row_count_ = 0;
  uint64_t sent_row_count_ = 0;
  uint64_t last_unknown_row_ = 0;
  size_t pending_request_count_ = 0;
  double bulk_window_ = kMinBulkWindow;
  std::optional<Clock::time_point> abort_time_;  // Set by an interruption.
  bool is_reading_ = false;
  bool is_at_end_ = false;
  asio::thread_pool parser_thread_{1};
};

}  // namespace

uint64_t ExtendJobChecksum(uint64_t checksum, std::span<const Update> rows) {
  for (const auto& [operation, link] : rows) {
    const std::array<uint64_t, 5> fields = {static_cast<uint64_t>(operation), link.id.value,
                                            link.site_a.value, link.site_b.value,
                                            static_cast<uint64_t>(link.cost.key())};
    checksum = ComputeChecksum(GetStructBytes(fields), checksum);
  }
  return checksum;
}

BulkWriteReport WriteAllRows(asio::io_context& io_context, Client& client, CsvReader& reader,
                             const BulkWriteOptions& options) {
  const RowSource source{[&](size_t max_count) { return reader.ReadUpdates(max_count); },
                         [&] { return reader.IsAtEnd(); }};
  return WriteAllRows(io_context, client, source, options);
}

BulkWriteReport WriteAllRows(asio::io_context& io_context, Client& client, const RowSource& source,
                             const BulkWriteOptions& options) {
  return BulkWriter(io_context, client, source, options).Run();
}

}  // namespace spantree
