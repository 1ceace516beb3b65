#include "trace_file.h"

#include <fstream>

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// Reads or writes each field of a trace, so that the format is defined once.
class TraceFile {
 public:
  TraceFile(const std::string& path, std::ios::openmode mode) : is_input_(mode == std::ios::in) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(path, mode | std::ios::binary);
  }

  void TransferTrace(Trace& trace) { TransferFields(trace.initial_blocks, trace.epochs); }

 private:
  void TransferFields(auto&... fields) { (TransferValue(fields), ...); }

  void TransferBytes(void* bytes, size_t byte_count) {
    if (is_input_) {
      file_.read(static_cast<char*>(bytes), byte_count);
    } else {
      file_.write(static_cast<char*>(bytes), byte_count);
    }
  }

  void TransferValue(std::integral auto& value) { TransferBytes(&value, sizeof(value)); }

  template <class Value, class Allocator>
  void TransferValue(std::vector<Value, Allocator>& values) {
    size_t size = values.size();
    TransferValue(size);
    values.resize(size);
    if constexpr (std::is_trivially_copyable_v<Value>) {
      TransferBytes(values.data(), size * sizeof(Value));
    } else {
      for (Value& value : values) TransferValue(value);
    }
  }

  void TransferValue(StepFunction& function) {
    std::vector<StepFunction::Step> steps(function.steps().begin(), function.steps().end());
    TransferValue(steps);
    function = StepFunction(std::move(steps));
  }

  void TransferValue(Splice& splice) {
    UninitializedVector<StepFunction::Step> steps;
    AppendCopies(splice.offsets().steps(), steps);
    auto last_sources =
        GenerateValues(steps.size(), [&](size_t index) { return splice.GetLastSource(index); });
    TransferFields(steps, last_sources);
    splice = Splice(std::move(steps), std::move(last_sources));
  }

  void TransferValue(LabelledUpdates& batch) { TransferFields(batch.updates, batch.labels); }

  void TransferValue(TracedEpoch& epoch) {
    Fragments& fragments = epoch.fragments;
    TransferFields(fragments.by_position, fragments.count, fragments.tour_length,
                   fragments.dearer_links, epoch.splice, epoch.slots, epoch.certificate_hashes);
  }

  std::fstream file_;
  bool is_input_;
};

}  // namespace

void WriteTrace(Trace& trace, const std::string& path) {
  TraceFile(path, std::ios::out).TransferTrace(trace);
}

Trace ReadTrace(const std::string& path) {
  Trace trace;
  TraceFile(path, std::ios::in).TransferTrace(trace);
  return trace;
}

}  // namespace spantree
