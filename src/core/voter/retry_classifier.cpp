#include "voter/retry_classifier.h"

namespace cuelock {
namespace {

/// Covers an attempt that arrives at the end of the retry window and waits for its whole timeout.
constexpr Duration kAnswerRetention = kRetryWindow + (2 * kRequestTimeout);
/// Each of two values of ClockBound::wall_origin may be 100 ms out of date.
constexpr Duration kWallOriginTolerance = 200ms;
/// A report of this many requests fits one datagram.
constexpr std::size_t kMaxReportedCount = 96;

/// Calls `send` at least once.
void send_in_chunks(std::span<const LogIndex> elements, const auto& send) {
  for (std::size_t offset = 0; offset == 0 || offset < elements.size();
       offset += kMaxReportedCount) {
    const auto chunk =
        elements.subspan(offset, std::min(elements.size() - offset, kMaxReportedCount));
    send(std::vector(chunk.begin(), chunk.end()));
  }
}

}  // namespace

RetryClassifier::RetryClassifier(NodeContext& context)
    : context_(context), peers_(context.rig.list_nodes(Role::kVoter)), reports_(peers_.size()) {
  std::erase(peers_, context.id);
}

void RetryClassifier::observe_frame(ShowFrame frame) {
  // The clock of the voter that received a request may be up to a frame ahead.
  if (!frame_) reports_[context_.id.value].start_frame = frame + 1;
  frame_ = frame;
}

void RetryClassifier::observe_clock(const ClockBound& bound) {
  era_ = bound.era;
  if (bound.wall_origin) wall_origins_[era_] = *bound.wall_origin;
}

std::optional<Duration> RetryClassifier::measure_stopped_time(ShowFrame frame) const {
  // An era that continues a stopped clock starts with the last tick of the previous one.
  const auto time = context_.rig.frame_rate.get_frame_start(frame);
  if (time > era_ || era_ == ShowTime()) return Duration();
  const auto next_era = wall_origins_.lower_bound(time);
  if (next_era == wall_origins_.begin() || !wall_origins_.contains(era_)) return std::nullopt;
  return std::max(wall_origins_.at(era_) - std::prev(next_era)->second - kWallOriginTolerance,
                  Duration());
}

void RetryClassifier::record_answer(const RequestRecord& record) {
  if (!frame_ ||
      *frame_ - record.received_frame > context_.rig.frame_rate.count_frames(kAnswerRetention))
    return;
  add_answer(record.log_index, context_.now);
  new_answers_.push_back(record.log_index);
}

bool RetryClassifier::is_scope_confirmed(std::int64_t scope, LocalTime time) const {
  const auto count = std::ranges::count_if(reports_, [&](const VoterReport& report) {
    return report.query_time >= time && report.scope <= scope;
  });
  return count > std::ssize(reports_) / 2;
}

bool RetryClassifier::is_show_confirmed(LogIndex show_index, LocalTime time) const {
  const auto count = std::ranges::count_if(reports_, [&](const VoterReport& report) {
    return report.query_time >= time && report.show_index <= show_index;
  });
  return count > std::ssize(reports_) / 2;
}

RetryClassifier::AttemptKind RetryClassifier::classify_attempt(const RequestRecord& record,
                                                               LocalTime arrival,
                                                               bool awaits_all_voters) const {
  if (get_answer_time(record.log_index) <= arrival) return AttemptKind::kAmbiguous;
  // The voters that knew of no answer at `arrival`, and those of them that have run since `record`.
  std::size_t negative_count = 0;
  std::size_t informed_count = 0;
  for (const auto& report : reports_) {
    if (&report != &reports_[context_.id.value]) {
      const auto found = report.answers.find(record.log_index);
      if (found == report.answers.end()) continue;
      const auto [time, is_answered] = found->second;
      if (is_answered && time <= arrival) return AttemptKind::kAmbiguous;
      if (time < arrival) continue;
    }
    ++negative_count;
    if (report.start_frame < record.received_frame) ++informed_count;
  }
  if (negative_count < (awaits_all_voters ? reports_.size() : (reports_.size() / 2) + 1))
    return AttemptKind::kUnknown;
  return informed_count == reports_.size() ? AttemptKind::kRetry : AttemptKind::kAmbiguous;
}

void RetryClassifier::request_reports(std::optional<LogIndex> index) {
  if (!queried_indexes_) queried_indexes_.emplace();
  if (index) queried_indexes_->push_back(*index);
}

void RetryClassifier::send_messages(std::int64_t scope) {
  if (const auto queried = std::exchange(queried_indexes_, {})) {
    auto& own = reports_[context_.id.value];
    own.query_time = context_.now;
    own.scope = scope;
    send_in_chunks(*queried, [&](std::vector<LogIndex> indexes) {
      context_.multicast_message(peers_, RetryQuery{context_.now, std::move(indexes)});
    });
  }
  // With these announcements, an attempt need not wait for a voter that has answered and failed.
  if (!new_answers_.empty()) {
    send_in_chunks(new_answers_, [&](std::vector<LogIndex> answers) {
      context_.multicast_message(peers_, RetryReport{std::move(answers)}, Delivery::kDeferred);
    });
    new_answers_.clear();
  }

  for (; !answer_times_.empty(); answer_times_.pop_front(), ++first_index_) {
    const auto time = answer_times_.front();
    if (time != kDistantFuture && context_.now - time < kAnswerRetention) break;
  }
  for (auto& report : reports_) {
    if (context_.now - report.query_time > kRequestTimeout) report.answers.clear();
  }
}

void RetryClassifier::answer_query(const Origin& origin, const RetryQuery& query,
                                   std::int64_t scope, LogIndex show_index) {
  // The receiver needs ages at a time after `sent_at`, and a message can arrive after `now` is
  // read.
  const auto time = std::max(context_.now, origin.arrival);
  RetryReport report{.query_sender = origin.incarnation,
                     .query = query,
                     .start_frame = reports_[context_.id.value].start_frame,
                     .scope = scope,
                     .show_index = show_index};
  for (const auto index : query.indexes) {
    const auto answer_time = get_answer_time(index);
    report.answer_ages.push_back(answer_time == kDistantFuture ? 0ns
                                                               : std::max(time - answer_time, 1ns));
  }
  context_.send_message(origin.node, std::move(report));
}

void RetryClassifier::receive_report(const Origin& origin, const RetryReport& report) {
  for (const auto index : report.answered_indexes) add_answer(index, origin.arrival);
  if (report.query_sender != context_.incarnation) return;
  const auto& [sent_at, indexes] = report.query;
  auto& peer = reports_.at(origin.node.value);
  if (std::exchange(peer.start_frame, report.start_frame) != report.start_frame)
    peer.answers.clear();
  if (sent_at > peer.query_time) {
    peer.query_time = sent_at;
    peer.scope = report.scope;
    peer.show_index = report.show_index;
  }
  for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
    // The result is too early by the delay of the query, so a reuse never counts as a retry.
    const auto age = report.answer_ages.at(offset);
    peer.answers[indexes[offset]] = {sent_at - age, age > 0ns};
  }
}

LocalTime RetryClassifier::get_answer_time(LogIndex index) const {
  const auto offset = index - first_index_;
  return offset >= 0 && offset < std::ssize(answer_times_) ? answer_times_[offset] : kDistantFuture;
}

void RetryClassifier::add_answer(LogIndex index, LocalTime time) {
  if (answer_times_.empty()) first_index_ = index;
  for (; first_index_ > index; first_index_ = first_index_ - 1)
    answer_times_.push_front(kDistantFuture);
  while (index - first_index_ >= std::ssize(answer_times_)) answer_times_.push_back(kDistantFuture);
  auto& answer_time = answer_times_[index - first_index_];
  answer_time = std::min(answer_time, time);
}

}  // namespace cuelock
