#include "cuelist/timecode_tracker.h"

#include <boost/algorithm/string/predicate.hpp>

namespace cuelock {
namespace {

constexpr int kConfirmingFrameCount = 3;
/// Less than one frame of any rate, so a corrupted label never agrees with its neighbours.
constexpr Duration kMaxJitter = 25ms;
/// Wi-Fi holds broadcasts until a beacon, every 102.4 ms, and then delivers them back to back.
constexpr Duration kMaxBatchJitter = 130ms;
constexpr Duration kMaxGapInBatch = 5ms;
constexpr Duration kBatchingTimeout = 1s;
/// Delays only make a reading late, so the earliest origin of a window is the best estimate.
/// It includes the frames of a dropout, during which the source may have stepped.
constexpr int kWindowFrameCount = 32;
/// Some senders repeat each frame while they roll.
constexpr Duration kMinStoppedTime = 60ms;
/// A source that rolls from a stopped position delivers its first frame within this time.
constexpr Duration kMaxStartGap = 170ms;
constexpr Duration kReaderTimeout = 200ms;
/// More than two frames of any rate.
constexpr Duration kMinSilence = 90ms;
constexpr Duration kFreewheelTime = 2s;

}  // namespace

bool TimecodeFilter::Run::extend_run(TimecodeRate rate, Sample sample, Duration max_jitter) {
  const auto window = kWindowFrameCount * get_frame_rate(first_timecode.rate).get_period();
  while (!samples.empty() && sample.time - samples.front().time >= window) samples.pop_front();
  if (samples.empty() || rate != first_timecode.rate) return false;
  const auto origin = get_origin();
  sample.origin -= round_to_days(sample.origin - origin, rate);
  if (abs(sample.origin - origin) > max_jitter) return false;
  samples.push_back(sample);
  return true;
}

ShowTime TimecodeFilter::Run::get_origin() const {
  return std::ranges::min(samples, {}, &Sample::origin).origin;
}

Duration TimecodeFilter::update_jitter_limit(Timecode timecode, ShowTime time) {
  // A label that follows its predecessor is not corrupted, so only it may have the higher limit.
  if (timecode != last_timecode_.add_frames(1)) return kMaxJitter;
  if (time - last_change_time_ < kMaxGapInBatch) batching_end_ = time + kBatchingTimeout;
  return time < batching_end_ ? kMaxBatchJitter : kMaxJitter;
}

bool TimecodeFilter::add_reading(const TimecodeReading& reading, ShowTime time) {
  const auto timecode = reading.timecode;
  const auto max_jitter = update_jitter_limit(timecode, time);
  repeat_count_ = std::exchange(last_timecode_, timecode) == timecode
                      ? std::min(repeat_count_ + 1, kConfirmingFrameCount)
                      : 1;
  if (repeat_count_ == 1) last_change_time_ = time;
  if (!reading.rolling ||
      (repeat_count_ == kConfirmingFrameCount && time - last_change_time_ >= kMinStoppedTime)) {
    estimate_ = {TimecodeState::kStopped, timecode, last_change_time_};
    locked_ = candidate_ = {};
    return true;
  }
  if (repeat_count_ > 1) return false;

  const Sample sample{time, time - timecode.get_elapsed_time()};
  if (!locked_.extend_run(timecode.rate, sample, max_jitter)) {
    if (!candidate_.extend_run(timecode.rate, sample, max_jitter))
      candidate_ = {timecode, {sample}};
    if (candidate_.samples.size() < kConfirmingFrameCount) return false;
    locked_ = candidate_;
    auto gap = locked_.first_timecode.get_elapsed_time() - estimate_.timecode.get_elapsed_time();
    const auto wrapped_time = round_to_days(gap, timecode.rate);
    gap -= wrapped_time;
    if (estimate_.state == TimecodeState::kStopped && gap > Duration() && gap <= kMaxStartGap) {
      locked_.first_timecode = estimate_.timecode;
      for (auto& locked_sample : locked_.samples) locked_sample.origin += wrapped_time;
    }
  }
  candidate_.samples.clear();
  const auto elapsed_time = time - locked_.samples.back().origin;
  estimate_ = {TimecodeState::kRolling, timecode, locked_.get_origin() + elapsed_time,
               locked_.first_timecode, elapsed_time - locked_.first_timecode.get_elapsed_time()};
  return true;
}

void TimecodeTracker::receive_report(NodeId voter, const TimecodeReport& report) {
  auto& readers = sources_[report.reading.source];
  auto& reader = readers[report.reading.rank];
  if (report.frame_start <= reader.last_frame_start &&
      context_.now - reader.report_time < kReaderTimeout)
    return;
  // Delayed reports must not undo a jump or stop that another reader has confirmed meanwhile.
  const auto is_newer = [&](const auto& entry) {
    return entry.second.filter.get_estimate().get_change_time() > report.frame_start;
  };
  if (context_.now - reader.confirmation_time >= kReaderTimeout &&
      std::ranges::any_of(readers, is_newer))
    return;
  reader.voter = voter;
  reader.last_frame_start = report.frame_start;
  reader.report_time = context_.now;
  if (reader.filter.add_reading(report.reading, report.frame_start))
    reader.confirmation_time = context_.now;
}

void TimecodeTracker::observe_era(ShowTime era) {
  if (std::exchange(era_, era) == era || sources_.empty()) return;
  start_time_ = context_.now;
  for (auto& [source, readers] : sources_) {
    std::erase_if(readers, [](const auto& entry) {
      return entry.second.filter.get_estimate().state != TimecodeState::kStopped;
    });
  }
  std::erase_if(sources_, [](const auto& entry) { return entry.second.empty(); });
}

const TimecodeTracker::ReadersByRank::value_type& TimecodeTracker::select_reader(
    const ReadersByRank& readers) const {
  // Of equal elements the first, with the lowest rank, is the maximum.
  return *std::ranges::max_element(readers, {}, [&](const auto& entry) {
    const Reader& reader = entry.second;
    return std::tuple(!is_silenced_by_stop(reader, readers),
                      get_state(reader) == TimecodeState::kRolling,
                      std::min(reader.confirmation_time, context_.now - kReaderTimeout));
  });
}

/// Some protocols signal a stop only by silence, which alone would mean a lost signal.
bool TimecodeTracker::is_silenced_by_stop(const Reader& reader,
                                          const ReadersByRank& readers) const {
  const auto& estimate = reader.filter.get_estimate();
  return estimate.state == TimecodeState::kRolling &&
         context_.now - reader.confirmation_time >= kMinSilence &&
         std::ranges::any_of(readers, [&](const auto& entry) {
           const TimecodeEstimate& other = entry.second.filter.get_estimate();
           return other.state == TimecodeState::kStopped &&
                  estimate.time - other.time < kReaderTimeout;
         });
}

TimecodeState TimecodeTracker::get_state(const Reader& reader) const {
  const auto state = reader.filter.get_estimate().state;
  const auto age = context_.now - reader.confirmation_time;
  if (state != TimecodeState::kRolling || age < kReaderTimeout) return state;
  return age < kFreewheelTime ? TimecodeState::kFreewheeling : TimecodeState::kLost;
}

TimecodeEstimate TimecodeTracker::get_estimate(const std::string& source) const {
  auto found = sources_.find(source);
  if (found == sources_.end()) {
    found = std::ranges::find_if(
        sources_, [&](const auto& entry) { return boost::iequals(entry.first, source); });
  }
  if (found == sources_.end()) return {};
  const auto& reader = select_reader(found->second).second;
  auto estimate = reader.filter.get_estimate();
  estimate.state = context_.now - reader.confirmation_time < kFreewheelTime ? get_state(reader)
                                                                            : TimecodeState::kLost;
  return estimate;
}

bool TimecodeTracker::is_lost(const std::string& source) const {
  return context_.now - start_time_ >= kFreewheelTime &&
         get_estimate(source).state == TimecodeState::kLost;
}

std::vector<TimecodeStatus> TimecodeTracker::list_statuses() const {
  std::vector<TimecodeStatus> statuses;
  for (const auto& [source, readers] : sources_) {
    const auto& [rank, reader] = select_reader(readers);
    statuses.push_back(
        {source, get_state(reader), reader.filter.get_estimate().timecode, reader.voter, rank});
  }
  return statuses;
}

}  // namespace cuelock
