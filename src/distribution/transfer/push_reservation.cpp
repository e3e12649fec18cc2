#include "transfer/push_reservation.h"

#include <fmt/format.h>

#include <future>

#include "config/endpoints.h"

namespace cuelock {
namespace {

std::uint64_t exchange_sequence(SecureStream& stream, PushVerb verb, std::uint64_t sequence,
                                std::string_view record = {}) {
  send_push_message(stream, {.verb = verb, .sequence = sequence}, record);
  return receive_push_message(stream).header.sequence;
}

}  // namespace

PushReservation::PushReservation(const ClusterConfig& config, const StreamOpener& open_stream)
    : config_(config), open_stream_(open_stream) {
  select_all_voters();
  // Voters that were all installed anew have no records.
  const auto local_records = list_push_records(config);
  if (!local_records.empty()) {
    sequence_ = local_records.rbegin()->first;
    if (auto record = read_push_record(config, local_records.rbegin()->second))
      latest_record_ = *std::move(record);
  }
  std::mutex mutex;
  ask_voters([&](SecureStream& stream) {
    const std::uint64_t highest = exchange_sequence(stream, PushVerb::kReserve, 0);
    const std::scoped_lock lock(mutex);
    sequence_ = std::max(sequence_, highest);
  });
  ++sequence_;
  ask_voters([&](SecureStream& stream) {
    if (exchange_sequence(stream, PushVerb::kReserve, sequence_) >= sequence_)
      throw std::runtime_error("another push has begun");
    const auto versions = fetch_pushed_versions(stream);
    const std::scoped_lock lock(mutex);
    if (!versions.empty() &&
        (!latest_record_ || latest_record_->sequence < versions.back().sequence))
      latest_record_ = fetch_push_record(stream, MediaVersion(versions.back().version.value()));
  });
}

void PushReservation::commit_record(const PushRecord& record) {
  const std::string bytes = encode_push_record(record);
  if (bytes.size() > kMaxPushRecordBytes) {
    throw std::runtime_error(fmt::format("the push record has {} bytes; the limit is {}",
                                         bytes.size(), kMaxPushRecordBytes));
  }
  ask_voters([&](SecureStream& stream) {
    if (exchange_sequence(stream, PushVerb::kAccept, sequence_, bytes) != sequence_)
      throw std::runtime_error("another push has begun, or the voter has restarted");
  });
}

void PushReservation::check_is_latest() {
  select_all_voters();
  ask_voters([&](SecureStream& stream) {
    if (exchange_sequence(stream, PushVerb::kReserve, 0) > sequence_)
      throw std::runtime_error("another push has begun, and may lack these changes");
  });
}

void PushReservation::select_all_voters() {
  voters_.clear();
  for (const NodeId voter : config_.rig.list_nodes(Role::kVoter))
    voters_.push_back(get_assigned_endpoint(config_, config_.hosts, voter));
}

void PushReservation::ask_voters(const std::function<void(SecureStream&)>& exchange) {
  const StopSignal stop;
  std::map<NodeId, std::future<void>> results;
  for (const NodeId voter : voters_) {
    results[voter] = std::async(std::launch::async, [&, voter] {
      SecureStream stream = open_stream_(voter, stop);
      exchange(stream);
    });
  }
  std::vector<std::string> errors;
  for (auto& [voter, result] : results) {
    try {
      result.get();
    } catch (const std::runtime_error& error) {
      errors.push_back(fmt::format("{}: {}", get_endpoint(config_, voter).name, error.what()));
      std::erase(voters_, voter);
    }
  }
  if (2 * voters_.size() <= config_.rig.voter_count) {
    throw std::runtime_error(fmt::format("only {} of {} voters have agreed ({}); run it again",
                                         voters_.size(), config_.rig.voter_count,
                                         fmt::join(errors, "; ")));
  }
}

}  // namespace cuelock
