#include "benchmark/load/load_generator.h"

#include <algorithm>

#include "benchmark/load/console.h"
#include "system/clock.h"
#include "system/descriptor_limit.h"

namespace cuelock {
namespace {

/// Time for the consoles to start their timers.
constexpr Duration kStartDelay = 20ms;
constexpr Duration kStartDelayPerSubmission = 500ns;

}  // namespace

LoadGenerator::LoadGenerator(const ClusterConfig& config, std::size_t console_count)
    : config_(config), console_count_(console_count) {
  // A burst needs one connection per request, and the default soft limit is 1,024 descriptors.
  raise_descriptor_limit();
  for (std::size_t index = 0; index < console_count; ++index) {
    consoles_.push_back(std::make_unique<Console>(config, index));
  }
}

LoadGenerator::~LoadGenerator() = default;

void LoadGenerator::open_connections(std::size_t request_count, const std::vector<NodeId>& voters) {
  const auto connection_count = (request_count + console_count_ - 1) / console_count_;
  for (std::size_t index = 0; index < consoles_.size(); ++index) {
    const auto voter_index = (index % console_count_) + (index / console_count_);
    consoles_[index]->open_connections(connection_count, voters.at(voter_index % voters.size()));
  }
}

void LoadGenerator::open_redundant_connections(std::size_t request_count) {
  while (consoles_.size() < 2 * console_count_)
    consoles_.push_back(
        std::make_unique<Console>(config_, consoles_.size() - console_count_, /*network=*/1));
  open_connections(request_count, config_.rig.list_nodes(Role::kVoter));
}

LocalTime LoadGenerator::start_load(std::vector<Submission> submissions,
                                    std::optional<LocalTime> start) {
  std::vector<std::vector<Console::ExchangePointer>> exchanges(consoles_.size());
  for (auto& submission : submissions) {
    const auto index = submission.console_index.value_or(submission_count_++ % console_count_);
    if (const auto second = index + console_count_; submission.has_copy)
      exchanges.at(second).push_back(consoles_.at(second)->prepare_exchange(submission));
    exchanges.at(index).push_back(consoles_[index]->prepare_exchange(std::move(submission)));
  }
  if (!start)
    start =
        read_slewed_clock() + kStartDelay + (std::ssize(submissions) * kStartDelayPerSubmission);
  for (std::size_t index = 0; index < consoles_.size(); ++index) {
    consoles_[index]->start_exchanges(std::move(exchanges[index]), *start);
  }
  return *start;
}

void LoadGenerator::return_to_assigned_voters() {
  for (const auto& console : consoles_) console->return_to_assigned_voter();
}

bool LoadGenerator::is_idle() const {
  return std::ranges::all_of(consoles_, &Console::is_idle);
}

std::vector<ClientAttempt> LoadGenerator::take_attempts() {
  std::vector<ClientAttempt> attempts;
  for (const auto& console : consoles_) {
    std::ranges::move(console->take_attempts(), std::back_inserter(attempts));
  }
  return attempts;
}

std::size_t LoadGenerator::count_acknowledgements() const {
  std::size_t count = 0;
  for (const auto& console : consoles_) count += console->count_acknowledgements();
  return count;
}

}  // namespace cuelock
