#include "control/control_hub.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <ranges>
#include <set>

#include "config/secrets.h"
#include "control/background_thread.h"
#include "control/backlog_order.h"
#include "control/media_name_reader.h"
#include "control/stall_detector.h"

namespace cuelock {
namespace {

/// After a stall, input waits this many turns of the event loop for the rest of the backlog.
constexpr int kMaxPublishDelayCount = 4;
/// Stream input that has waited less runs in the order of reading, which saves decoding it again.
constexpr Duration kMinSortedAge = 5ms;

template <typename Element>
void move_elements(std::vector<Element>& source, std::vector<Element>& destination,
                   std::size_t max_count = SIZE_MAX) {
  if (destination.empty()) {
    destination.swap(source);
  } else {
    std::ranges::move(source, std::back_inserter(destination));
  }
  if (destination.size() > max_count) {
    destination.erase(destination.begin(), destination.end() - std::ptrdiff_t(max_count));
  }
}

bool is_in_arrival_order(const ControlInput& input) {
  return std::ranges::is_sorted(input.attempts, {},
                                [](const auto& attempt) { return attempt.arrival.latest; }) &&
         std::ranges::is_sorted(input.levels, {}, &LevelInput::arrival);
}

/// Shows a stall that is too short for StallDetector.
bool has_waited(const ControlInput& input) {
  const auto is_old = [time = read_monotonic_clock() - kMinSortedAge](LocalTime arrival) {
    return arrival < time;
  };
  return std::ranges::any_of(input.attempts, is_old,
                             [](const auto& attempt) { return attempt.arrival.latest; }) ||
         std::ranges::any_of(input.levels, is_old, &LevelInput::arrival);
}

void remove_superseded_levels(std::vector<LevelInput>& levels) {
  std::array<SurfaceSet, kFaderCount> later_surfaces;
  for (auto& level : std::views::reverse(levels)) {
    auto& later = later_surfaces.at(level.action.layer);
    level.action.surfaces = level.action.surfaces - later;
    later = later | level.action.surfaces;
  }
  std::erase_if(levels, [](const LevelInput& level) { return level.action.surfaces.empty(); });
}

void merge_input(ControlInput source, ControlInput& destination) {
  move_elements(source.attempts, destination.attempts);
  move_elements(source.sink_commands, destination.sink_commands);
  move_elements(source.levels, destination.levels);
  if (destination.levels.size() > kMaxQueuedValueCount)
    remove_superseded_levels(destination.levels);
  move_elements(source.level_attempts, destination.level_attempts);
  move_elements(source.show_attempts, destination.show_attempts);
  move_elements(source.timecodes, destination.timecodes, kMaxQueuedValueCount);
  destination.recovery_requested |= source.recovery_requested;
  destination.status_requested |= source.status_requested;
  destination.forecast_requested |= source.forecast_requested;
  if (source.status_requested) destination.last_decision_index = source.last_decision_index;
}

}  // namespace

struct ControlHub::State {
  struct DeferredInput {
    std::function<bool(const std::string&)> may_have_console;
    /// Each submits a request that arrived after this input.
    std::vector<std::function<void()>> successors;
  };

  State(const Rig& rig, ControlHubOptions hub_options)
      : options(std::move(hub_options)), names(rig) {}

  /// The input that the protocol thread gets once every socket that is ready now has been read, so
  /// that simultaneous requests cost one wake-up and share a disk sync.
  ControlInput& stage_input() {
    if (!staged_input) boost::asio::post(io_context, [this] { publish_input(); });
    return staged_input ? *staged_input : staged_input.emplace();
  }

  void publish_input(int delay_count = 0) {
    if (delay_count < kMaxPublishDelayCount && stall_detector &&
        stall_detector->is_reading_backlog())
      return boost::asio::post(io_context, [this, delay_count] { publish_input(delay_count + 1); });
    const bool has_streams = std::exchange(has_stream_input, false);
    if (delay_count > 0 ||
        (has_streams ? has_waited(*staged_input) : !is_in_arrival_order(*staged_input))) {
      sort_by_arrival(staged_input->attempts);
      remove_outdated_levels(staged_input->levels);
    }
    {
      const std::scoped_lock lock(input_mutex);
      merge_input(*std::exchange(staged_input, {}), published_input);
    }
    options.on_input();
    attempts.report_overloads();
  }

  /// One status is in progress at a time, so every handler gets one that is newer than its query.
  void request_status() {
    if (status_in_progress || (queued_handlers.empty() && !update_due)) return;
    status_in_progress = true;
    current_handlers = std::exchange(queued_handlers, {});
    stage_input().status_requested = true;
    stage_input().forecast_requested = std::exchange(is_forecast_queued, false);
    if (!std::exchange(update_due, false)) return;
    current_subscribers = subscribers;
    if (std::exchange(has_new_subscriber, false)) last_decision_index = {};
    stage_input().last_decision_index = last_decision_index;
  }

  /// The first status after a change of the show or the media waits for `asset_alarm`.
  void refresh_asset_alarm(const std::shared_ptr<StatusUpdate>& update) {
    if (!active_media || !std::exchange(is_asset_alarm_stale, false)) return handle_status(update);
    asset_thread->post_computation(
        [loaded = show, media = *active_media, assets = names.get_rig().assets] {
          return find_asset_alarm(*loaded, media, assets);
        },
        [this, update](std::optional<Alarm> alarm) {
          asset_alarm = std::move(alarm);
          handle_status(update);
        });
  }

  void handle_status(const std::shared_ptr<StatusUpdate>& update) {
    update->asset_alarm = asset_alarm;
    if (!update->decisions.empty()) last_decision_index = update->decisions.back().reply.log_index;
    for (const auto& handler : std::exchange(current_handlers, {})) handler(update);
    for (const auto& subscriber : std::exchange(current_subscribers, {})) {
      if (const auto handler = subscriber.lock()) (*handler)(update);
    }
    status_in_progress = false;
    request_status();
  }

  void poll_for_subscribers() {
    std::erase_if(subscribers, [](const auto& subscriber) { return subscriber.expired(); });
    if (subscribers.empty()) return;
    update_due = true;
    request_status();
    update_timer.expires_after(kUpdateInterval);
    update_timer.async_wait([this](boost::system::error_code) { poll_for_subscribers(); });
  }

  /// Declared first, because the handlers below may own sockets.
  boost::asio::io_context io_context{1};
  /// Set once the control thread runs.
  std::optional<StallDetector> stall_detector;
  ControlHubOptions options;
  NameIndex names;
  std::shared_ptr<const Show> show = std::make_shared<const Show>();
  std::function<void(LocalTime)> on_show;
  std::set<MediaVersion> logged_versions;
  std::optional<MediaVersion> active_version;
  std::optional<MediaSwitch> active_media;
  std::optional<Alarm> asset_alarm;
  bool is_asset_alarm_stale = false;
  /// Set on voters.
  std::optional<BackgroundThread> asset_thread;
  std::optional<MediaNameReader> name_reader;
  std::string process_id = generate_random_hex(sizeof(std::uint64_t));
  std::uint64_t generated_id_count = 0;
  AttemptTable attempts;
  std::int64_t command_count = 0;
  std::vector<DeferredInput> deferred_inputs;

  std::optional<ControlInput> staged_input;
  /// Whether a request or level of `staged_input` is from a stream.
  bool has_stream_input = false;
  std::mutex input_mutex;
  ControlInput published_input;

  bool status_in_progress = false;
  bool is_forecast_queued = false;
  std::vector<StatusHandler> queued_handlers;
  std::vector<StatusHandler> current_handlers;
  std::vector<std::weak_ptr<const StatusHandler>> subscribers;
  std::vector<std::weak_ptr<const StatusHandler>> current_subscribers;
  boost::asio::steady_timer update_timer{io_context};
  bool update_due = false;
  bool has_new_subscriber = false;
  LogIndex last_decision_index;
};

ControlHub::ControlHub(const Rig& rig, NodeId node, ControlHubOptions options)
    : rig_(rig), node_(node), state_(std::make_unique<State>(rig, std::move(options))) {
  if (!rig.is_sink(node)) state_->asset_thread.emplace(*this, "assets");
  if (!state_->options.read_staged_media) return;
  state_->name_reader.emplace(state_->io_context, state_->options.read_staged_media,
                              [&state = *state_](const StagedMedia& media) {
                                state.names.add_media_version(media.version, media.assets);
                                state.is_asset_alarm_stale = true;
                              });
}

ControlHub::~ControlHub() = default;

boost::asio::io_context& ControlHub::get_io_context() {
  return state_->io_context;
}

const NameIndex& ControlHub::get_names() const {
  return state_->names;
}

bool ControlHub::reload_media_names() {
  const auto version_count = get_names().get_media_version_count();
  if (state_->name_reader) state_->name_reader->reload_names();
  return get_names().get_media_version_count() > version_count;
}

bool ControlHub::is_reading_media_names() const {
  return state_->name_reader && state_->name_reader->is_reading();
}

std::optional<MediaVersion> ControlHub::find_missing_manifest() const {
  const auto version = state_->active_version;
  return version && get_names().find_media_switch(*version) == nullptr ? version : std::nullopt;
}

const std::shared_ptr<const Show>& ControlHub::get_show() const {
  return state_->show;
}

void ControlHub::set_show_handler(std::function<void(LocalTime)> on_show) {
  state_->on_show = std::move(on_show);
}

const ReplyCounters& ControlHub::get_counters() const {
  return state_->attempts.get_counters();
}

std::int64_t ControlHub::get_command_count() const {
  return state_->command_count;
}

std::string ControlHub::generate_request_id(std::string_view prefix) {
  return fmt::format("{}-{}-{}", prefix, state_->process_id, ++state_->generated_id_count);
}

void ControlHub::submit_encoded_request(EncodedRequest request, const std::string& console,
                                        Arrival arrival, ReplyHandler on_reply,
                                        std::uint64_t connection_id) {
  for (auto& input : std::views::reverse(state_->deferred_inputs)) {
    if (request.is_panic || !input.may_have_console(console)) continue;
    input.successors.emplace_back([=, this, handler = std::move(on_reply)] {
      submit_encoded_request(request, console, arrival, handler, connection_id);
    });
    return;
  }
  ++state_->command_count;
  state_->has_stream_input |= arrival.stream_id != 0;
  if (console.empty()) request.console_hash = connection_id;
  state_->attempts.add_request(std::move(request), arrival, std::move(on_reply),
                               state_->stage_input());
}

void ControlHub::begin_deferred_input(std::function<bool(const std::string&)> may_have_console) {
  state_->deferred_inputs.push_back({std::move(may_have_console)});
}

void ControlHub::finish_deferred_input(const std::function<void()>& submit_input) {
  // These requests precede the later inputs, and must not wait for them.
  auto inputs = std::exchange(state_->deferred_inputs, {});
  submit_input();
  for (const auto& submit_successor : inputs.front().successors) submit_successor();
  auto& remaining = state_->deferred_inputs;
  remaining.insert(remaining.begin(), std::move_iterator(inputs.begin() + 1),
                   std::move_iterator(inputs.end()));
}

void ControlHub::submit_sink_command(SinkVerb verb, NodeId player, Arrival arrival,
                                     ReplyHandler on_reply) {
  const auto attempt = state_->attempts.add_handler(std::move(on_reply));
  state_->stage_input().sink_commands.push_back({attempt, verb, player, arrival});
}

void ControlHub::submit_level(const Action& action, Arrival arrival, std::string group,
                              LocalTime latest_arrival) {
  ++state_->command_count;
  state_->has_stream_input |= arrival.stream_id != 0;
  const bool is_expired = arrival.is_expired(read_monotonic_clock());
  state_->stage_input().levels.push_back(
      {action, is_expired ? arrival.get_earliest() : arrival.latest,
       state_->attempts.get_last_attempt(), std::move(group), arrival.has_later_input,
       std::max(arrival.latest, latest_arrival)});
}

void ControlHub::submit_levels(const std::vector<Action>& actions,
                               const std::vector<GroupReference>& references, Arrival arrival,
                               LocalTime latest_arrival) {
  auto reference = references.begin();
  for (std::size_t index = 0; index < actions.size(); ++index) {
    auto action = actions[index];
    if (reference != references.end() && reference->action_index == index) {
      for (const auto& name : reference->group_names) {
        action.surfaces = get_names().find_surfaces(name).value();
        submit_level(action, arrival, name, latest_arrival);
      }
      action.surfaces = (reference++)->other_surfaces;
    }
    if (!action.surfaces.empty()) submit_level(action, arrival, {}, latest_arrival);
  }
}

Arrival ControlHub::get_stream_arrival(LocalTime arrival) {
  auto& detector = state_->stall_detector;
  return detector ? detector->get_arrival(arrival) : Arrival{arrival};
}

bool ControlHub::has_stalled_since(Arrival arrival) {
  auto& detector = state_->stall_detector;
  return detector && detector->has_long_stall_since(arrival.get_earliest());
}

void ControlHub::start_stall_detection() {
  state_->stall_detector.emplace(state_->io_context);
}

void ControlHub::confirm_levels(ReplyHandler on_reply) {
  state_->stage_input().level_attempts.push_back(state_->attempts.add_handler(std::move(on_reply)));
}

void ControlHub::confirm_show(ReplyHandler on_reply) {
  state_->stage_input().show_attempts.push_back(state_->attempts.add_handler(std::move(on_reply)));
}

void ControlHub::submit_timecode(TimecodeReading reading, LocalTime frame_start) {
  state_->stage_input().timecodes.push_back({std::move(reading), frame_start});
}

void ControlHub::force_recovery() {
  state_->stage_input().recovery_requested = true;
}

void ControlHub::query_status(StatusHandler on_status) {
  state_->queued_handlers.push_back(std::move(on_status));
  state_->request_status();
}

void ControlHub::query_forecast(StatusHandler on_status) {
  state_->is_forecast_queued = true;
  query_status(std::move(on_status));
}

Subscription ControlHub::subscribe(StatusHandler on_update) {
  auto subscription = std::make_shared<const StatusHandler>(std::move(on_update));
  state_->subscribers.push_back(subscription);
  state_->has_new_subscriber = true;
  if (state_->subscribers.size() == 1) state_->poll_for_subscribers();
  return subscription;
}

ControlInput ControlHub::take_input() {
  const std::scoped_lock lock(state_->input_mutex);
  return std::exchange(state_->published_input, {});
}

void ControlHub::deliver_replies(std::vector<AttemptReply> replies) {
  if (replies.empty()) return;
  boost::asio::post(state_->io_context, [this, replies = std::move(replies)] {
    state_->attempts.finish_attempts(replies);
  });
}

void ControlHub::deliver_status(ClusterStatus status, std::vector<Decision> decisions,
                                std::shared_ptr<const PlaybackForecast> forecast) {
  auto update = std::make_shared<StatusUpdate>(
      StatusUpdate{std::move(status), std::move(decisions), std::nullopt, std::move(forecast)});
  boost::asio::post(state_->io_context,
                    [this, update = std::move(update)] { state_->refresh_asset_alarm(update); });
}

void ControlHub::deliver_show(std::shared_ptr<const Show> show, LocalTime load_time) {
  boost::asio::post(state_->io_context, [this, show = std::move(show), load_time] {
    state_->names.set_surface_groups(show->surface_groups);
    state_->names.set_show_assets(show->asset_name_hashes);
    state_->show = show;
    if (state_->on_show) state_->on_show(load_time);
    state_->is_asset_alarm_stale = true;
  });
}

void ControlHub::deliver_media_version(MediaVersion version) {
  boost::asio::post(state_->io_context, [this, version] {
    state_->active_version = version;
    state_->names.set_active_version(version);
    if (state_->logged_versions.insert(version).second) reload_media_names();
  });
}

void ControlHub::deliver_active_media(MediaSwitch media) {
  boost::asio::post(state_->io_context, [this, media = std::move(media)]() mutable {
    reload_media_names();
    state_->names.set_active_media(media);
    state_->active_media = std::move(media);
    state_->is_asset_alarm_stale = true;
  });
}

ControlThread::ControlThread(ControlHub& hub)
    : io_context_(hub.get_io_context()), thread_([this, &hub] {
        ::pthread_setname_np(::pthread_self(), "control");
        hub.start_stall_detection();
        const auto work = boost::asio::make_work_guard(io_context_);
        io_context_.run();
      }) {}

ControlThread::~ControlThread() {
  io_context_.stop();
  thread_.join();
}

}  // namespace cuelock
