#include "sim/pairs/pair_scenario.h"

#include <cstdlib>

#include "base/hash.h"

namespace cuelock::sim {
namespace {

constexpr std::int64_t kPhaseCount = 50;
/// Without CUELOCK_PAIR_ARENA, each test takes every fifth phase, from an offset of its own.
constexpr std::int64_t kPhaseStride = 5;
constexpr Duration kPairCueInterval = 10ms;
constexpr Duration kPairFaderInterval = 1000ms / 44;
constexpr Duration kLoadWarmUp = 50ms;
/// Exceeds the time for which a rack that has lost the leadership does not get it back.
constexpr Duration kPlacementTimeout = 7s;

bool is_pair_arena() {
  return std::getenv("CUELOCK_PAIR_ARENA") != nullptr;
}

}  // namespace

void PrintTo(PairNetwork network, std::ostream* output) {
  *output << (network == PairNetwork::kLan ? "Lan" : "Slow");
}

void DisplayRecorder::observe_member_marker(NodeId /*sink*/, const MemberMarker& marker) {
  if (marker.round.position <= round_.position) return;
  for (const auto& member : std::exchange(round_, marker.round).members) {
    const auto* successor = round_.find_member(member.sink);
    if (successor == nullptr || *successor != member)
      figures_.excluded_sinks.push_back(member.sink);
  }
}

void DisplayRecorder::observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                                      std::optional<GlobalTime> /*arrival*/) {
  if (const auto* reply = std::get_if<ClockReply>(&message);
      reply != nullptr && rig_.is_sink(sender))
    figures_.max_clock_error = std::max(figures_.max_clock_error, reply->error);
}

void DisplayRecorder::observe_displayed_tick(const DisplayedTick& displayed) {
  const auto tick = displayed.tick.tick;
  if (const auto previous = std::exchange(last_tick_, tick))
    figures_.blank_count += (tick - *previous - 1) * std::ssize(displayed.sources);
  figures_.blank_count += std::ranges::count(displayed.sources, std::optional<NodeId>());
  for (const auto& output : displayed.outputs) {
    if (!output.is_current || output.sink != displayed.sources.front()) continue;
    const auto origin = (output.tick.presented_at - output.tick.lateness).time_since_epoch() -
                        rig_.frame_rate.get_frame_start(tick).time_since_epoch();
    const auto step = origin - std::exchange(clock_origin_, origin).value_or(origin);
    figures_.max_clock_step = std::max(figures_.max_clock_step, std::chrono::abs(step));
  }
}

void PairScenario::start_pair(PairNetwork network, std::size_t sink_count) {
  const char* seed_text = std::getenv("CUELOCK_LOAD_SEED");
  const auto seed = seed_text == nullptr ? 1 : std::stoull(seed_text);
  if (const char* text = std::getenv("CUELOCK_LOAD_SINKS")) sink_count = std::stoul(text);
  start_cluster(make_rig(5, is_pair_arena() ? 48 : 3, sink_count),
                network == PairNetwork::kSlow ? std::optional(kSlowNetwork) : std::nullopt, seed);
  random_ = Random(seed);
  workload_.emplace(cluster_->get_rig(), seed);
  displays_.emplace(*cluster_);
  wait_until_settled();
  std::ignore = displays_->take_figures();
}

std::vector<Duration> PairScenario::list_phases() const {
  const auto stride = is_pair_arena() ? 1 : kPhaseStride;
  const auto hash = hash_bytes(testing::UnitTest::GetInstance()->current_test_info()->name());
  std::vector<Duration> phases;
  for (auto index = static_cast<std::int64_t>(hash % kPhaseCount) % stride; index < kPhaseCount;
       index += stride)
    phases.push_back(cluster_->get_rig().frame_rate.get_period() * index / kPhaseCount);
  return phases;
}

void PairScenario::wait_until_redundant(Duration timeout) {
  const auto deadline = cluster_->get_time() + timeout;
  const auto is_redundant = [&](NodeId node) {
    return cluster_->get_host(node).is_running() && get_status(node).redundant;
  };
  while (!std::ranges::all_of(cluster_->get_rig().list_voters_and_sinks(), is_redundant)) {
    if (cluster_->get_time() > deadline)
      throw Violation("the rig is not redundant after {} ms", timeout / 1ms);
    advance_time(10ms);
  }
}

void PairScenario::wait_until_settled() {
  wait_until_redundant(kRecoveryTimeout);
  const auto is_leader_placed = [&] {
    const auto leader = cluster_->find_leader();
    return leader && cluster_->get_rack(*leader) != cluster_->get_rack(get_arbiter()) &&
           cluster_->get_rack(*leader) != cluster_->get_rack(get_witness());
  };
  const auto deadline = cluster_->get_time() + kPlacementTimeout;
  while (!is_leader_placed()) {
    if (cluster_->get_time() > deadline) throw Violation("the leader shares a rack with a role");
    advance_time(50ms);
  }
  wait_until_redundant(kRecoveryTimeout);
}

void PairScenario::schedule_cue(Duration delay, NodeId voter) {
  cluster_->get_scheduler().schedule_task(delay, [this, voter] {
    auto request = workload_->generate_cue();
    request.console = fmt::format("console-{}", voter.value);
    attempts_.push_back(&cluster_->submit_request(voter, std::move(request)));
  });
}

void PairScenario::start_load(Duration duration, const NodeList& excluded_nodes) {
  entry_voters_ = exclude_nodes(voters_, excluded_nodes);
  load_end_ = cluster_->get_time() + duration;
  for (auto count = duration / kPairCueInterval; count > 0; --count) {
    const auto delay = random_.draw_duration(0s, duration);
    schedule_cue(delay, random_.draw_element(entry_voters_));
  }
  for (const auto voter : {entry_voters_.front(), entry_voters_.back()}) {
    for (auto delay = random_.draw_duration(0s, kPairFaderInterval); delay < duration;
         delay += kPairFaderInterval) {
      cluster_->get_scheduler().schedule_task(delay, [this, voter] {
        cluster_->submit_level(voter, {.type = ActionType::kLevel,
                                       .surfaces = {kSurface0},
                                       .layer = voter.value,
                                       .opacity = ++level_ % kFullOpacity});
      });
    }
  }
}

void PairScenario::run_load_until_phase(Duration phase, Duration duration,
                                        const NodeList& excluded_nodes) {
  const auto now = cluster_->get_time();
  const auto frame = cluster_->get_show_frame(now + kLoadWarmUp - phase) + 1;
  const auto delay =
      cluster_->get_rig().frame_rate.get_frame_start(frame) + phase - cluster_->get_show_time(now);
  start_load(delay + duration, excluded_nodes);
  const auto burst_delay = delay + random_.draw_duration(-20ms, 20ms);
  for (auto count = is_pair_arena() ? 200 : 20; count > 0; --count) {
    const auto cue_delay = burst_delay + random_.draw_duration(0s, 4ms);
    schedule_cue(cue_delay, random_.draw_element(entry_voters_));
  }
  advance_time(delay);
}

PairScenario::LoadFigures PairScenario::finish_load() {
  advance_time(std::max(load_end_ - cluster_->get_time(), Duration()) + kMaxPairCueLatency);
  LoadFigures figures{std::ssize(attempts_)};
  const auto& frame_rate = cluster_->get_rig().frame_rate;
  for (const auto* attempt : std::exchange(attempts_, {})) {
    const auto reply = wait_for_reply(*attempt);
    if (reply.status != ReplyStatus::kAcknowledged) {
      ++figures.unacknowledged_count;
      continue;
    }
    figures.max_latency =
        std::max(figures.max_latency, frame_rate.get_frame_start(reply.assigned_frame) -
                                          cluster_->get_show_time(attempt->sent_at));
  }
  return figures;
}

void PairScenario::kill_silently(const NodeList& nodes, Duration duration) {
  isolate_nodes(nodes, duration);
  kill_nodes(nodes);
  cluster_->get_scheduler().schedule_task(duration, [this, nodes] { start_nodes(nodes); });
}

NodeList PairScenario::list_rack(NodeId node) const {
  return cluster_->list_rack_nodes(cluster_->get_rack(node));
}

}  // namespace cuelock::sim
