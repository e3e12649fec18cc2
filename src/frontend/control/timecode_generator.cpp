#include "control/timecode_generator.h"

#include <boost/asio/io_context.hpp>

#include "system/clock.h"

namespace cuelock {
namespace {

/// Above the rank of every configured reader.
constexpr std::int64_t kFirstGeneratorRank = 1000;
/// Within this time the voters have confirmed the start, and selected this reader.
constexpr Duration kSelectionTimeout = 1s;

}  // namespace

void TimecodeGenerator::start_clock(std::string source, Timecode position) {
  if (source != reading_.source) stop_clock();
  reading_ = {std::move(source),
              kFirstGeneratorRank + static_cast<std::int64_t>(hub_.get_node().value), position};
  start_position_ = position;
  start_time_ = read_monotonic_clock();
  performance_.reset();
  subscription_ = hub_.subscribe([this](const auto& update) {
    if (const auto& show = update->status.show) observe_status(*show);
  });
  submit_frame();
}

void TimecodeGenerator::stop_clock() {
  if (!subscription_) return;
  end_clock();
  reading_.rolling = false;
  hub_.submit_timecode(reading_, read_monotonic_clock());
}

void TimecodeGenerator::end_clock() {
  subscription_.reset();
  timer_.cancel();
}

void TimecodeGenerator::submit_frame() {
  const auto rate = get_frame_rate(start_position_.rate);
  const auto now = read_monotonic_clock();
  const auto frame = rate.get_frame_at(ShowTime(now - start_time_));
  const auto get_start_time = [&](ShowFrame number) {
    return start_time_ + rate.get_frame_start(number).time_since_epoch();
  };
  reading_.timecode = start_position_.add_frames(frame.value);
  hub_.submit_timecode(reading_, get_start_time(frame));
  timer_.expires_after(get_start_time(frame + 1) - now);
  timer_.async_wait([this](boost::system::error_code error) {
    if (!error && subscription_) submit_frame();
  });
}

void TimecodeGenerator::observe_status(const ShowStatus& status) {
  const std::pair performance(status.performance.number, status.performance.running);
  if (std::exchange(performance_, performance).value_or(performance) != performance)
    return stop_clock();
  const auto is_other_reader = [&](const TimecodeStatus& source) {
    return source.source == reading_.source && source.rank != reading_.rank &&
           source.state == TimecodeState::kRolling;
  };
  if (read_monotonic_clock() - start_time_ > kSelectionTimeout &&
      std::ranges::any_of(status.timecode_sources, is_other_reader))
    end_clock();
}

}  // namespace cuelock
