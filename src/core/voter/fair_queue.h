#pragma once

#include <deque>
#include <list>
#include <map>

#include "model/message.h"
#include "wire/operation_codec.h"

namespace cuelock {

/// Keeps a console's backlog of actions at the gateway, where other consoles and a panic can pass
/// it. In the leader's queue or in the log they could not. One console's attempts leave in order.
///
/// An attempt is *active* from when it leaves until its request is released or answered. Input that
/// the rig can play within the lead leaves at once. Larger input becomes a backlog, and the
/// backlogs share a small window of active cost.
///
/// The first attempt of a backlog, its *head*, leaves at once too. Its position in the log tells
/// the leader whether the rest came before a panic.
template <typename Attempt>
class FairQueue {
 public:
  /// In the unit of EncodedRequest::cost. It covers 200 cues with an action for each of 48
  /// surfaces.
  static constexpr std::size_t kMaxConsoleBurstCost = 10'000;
  static constexpr std::size_t kMaxTotalBurstCost = 2 * kMaxConsoleBurstCost;
  /// Below two full batches of the leader, which would make later batches wait for a release.
  static constexpr std::size_t kWindowCost = 3584;

  void push_attempt(Attempt attempt) {
    consoles_[attempt.request.console_hash].arriving_cost += attempt.request.cost;
    arrivals_.push_back(std::move(attempt));
  }

  /// Passes the attempts since the last call to `activate`, in order, or adds them to a backlog.
  void pop_arrivals(const auto& activate) {
    for (auto& attempt : arrivals_) {
      auto& console = consoles_.at(attempt.request.console_hash);
      const bool is_first = console.backlog.empty() && !console.is_head_new;
      const bool is_burst = is_first &&
                            console.active_cost + console.arriving_cost <= kMaxConsoleBurstCost &&
                            active_cost_ + console.arriving_cost <= kMaxTotalBurstCost;
      console.arriving_cost -= attempt.request.cost;
      const bool is_head = is_first && !is_burst;
      if (!is_burst) {
        // An attempt that follows a panic must not be cancelled with the backlog before it.
        const bool follows_local_panic = std::exchange(console.is_passed_by_panic, false);
        if (is_head || follows_local_panic ||
            attempt.known_panic_index != console.head_panic_index) {
          console.head = {attempt.request.id_hash[0], attempt.request.id_hash[1],
                          attempt.received_frame.value_or(ShowFrame())};
          if (!is_head && !follows_local_panic)
            console.head.known_panic_index = attempt.known_panic_index;
          console.head_panic_index = attempt.known_panic_index;
        }
        attempt.backlog_head = console.head;
      }
      if (is_burst || is_head) {
        console.is_head_new = is_head && console.arriving_cost > 0;
        add_cost(attempt, console);
        activate(std::move(attempt));
        continue;
      }
      if (console.backlog.empty()) turns_.push_back(attempt.request.console_hash);
      console.is_head_new = false;
      console.backlog.push_back(std::move(attempt));
      ++backlog_count_;
    }
    arrivals_.clear();
  }

  /// The consoles take turns while the window has room. An attempt past its deadline leaves in any
  /// case, for its answer.
  void pop_backlogs(LocalTime now, const auto& activate) {
    for (std::size_t skipped_count = 0; skipped_count < turns_.size();) {
      if (can_pop() || consoles_.at(turns_.front()).backlog.front().deadline <= now) {
        activate(take_next_attempt());
        skipped_count = 0;
      } else {
        turns_.push_back(turns_.front());
        turns_.pop_front();
        ++skipped_count;
      }
    }
  }

  /// Passes the backlog of one console to `activate`, whatever the window.
  void flush_backlog(std::uint64_t console_hash, const auto& activate) {
    if (std::erase(turns_, console_hash) == 0) return;
    auto& console = consoles_.at(console_hash);
    backlog_count_ -= console.backlog.size();
    for (auto& attempt : std::exchange(console.backlog, {})) {
      add_cost(attempt, console);
      activate(std::move(attempt));
    }
  }

  /// For a panic that passes the backlogs here, and that the log will have after `panic_index`.
  /// The leader cancels their plays. A refusal here would let a console's later requests pass the
  /// copies that wait at a second voter.
  void observe_panic(LogIndex panic_index) {
    for (const auto console_hash : turns_) {
      auto& console = consoles_.at(console_hash);
      console.is_passed_by_panic = true;
      for (auto& attempt : console.backlog) {
        auto& known_index = attempt.backlog_head->known_panic_index;
        known_index = known_index.value_or(panic_index);
      }
    }
  }

  /// Does nothing unless `attempt` is active.
  void deactivate_attempt(Attempt& attempt) {
    if (!std::exchange(attempt.is_active, false)) return;
    const auto cost = attempt.request.cost;
    active_cost_ -= cost;
    if (attempt.backlog_head) window_cost_ -= cost;
    const auto entry = consoles_.find(attempt.request.console_hash);
    auto& console = entry->second;
    console.active_cost -= cost;
    if (console.active_cost + console.arriving_cost == 0 && console.backlog.empty())
      consoles_.erase(entry);
  }

  [[nodiscard]] bool can_pop() const { return !turns_.empty() && window_cost_ < kWindowCost; }
  [[nodiscard]] std::size_t size() const { return arrivals_.size() + backlog_count_; }

 private:
  struct Console {
    std::size_t arriving_cost = 0;
    std::size_t active_cost = 0;
    std::list<Attempt> backlog;
    BacklogHead head;
    LogIndex head_panic_index;
    /// The head has left, and the next arrival starts `backlog`.
    bool is_head_new = false;
    /// A panic has arrived at this voter since the last attempt of `backlog`.
    bool is_passed_by_panic = false;
  };

  void add_cost(Attempt& attempt, Console& console) {
    attempt.is_active = true;
    console.active_cost += attempt.request.cost;
    active_cost_ += attempt.request.cost;
    if (attempt.backlog_head) window_cost_ += attempt.request.cost;
  }

  Attempt take_next_attempt() {
    auto& console = consoles_.at(turns_.front());
    auto attempt = std::move(console.backlog.front());
    console.backlog.pop_front();
    --backlog_count_;
    if (!console.backlog.empty()) turns_.push_back(turns_.front());
    turns_.pop_front();
    add_cost(attempt, console);
    return attempt;
  }

  std::vector<Attempt> arrivals_;
  /// By EncodedRequest::console_hash. It has no idle console.
  std::map<std::uint64_t, Console> consoles_;
  /// The consoles that have a backlog.
  std::deque<std::uint64_t> turns_;
  std::size_t backlog_count_ = 0;
  std::size_t active_cost_ = 0;
  /// The part of `active_cost_` that comes from backlogs.
  std::size_t window_cost_ = 0;
};

}  // namespace cuelock
