#include "transfer/media_replica.h"

#include <spdlog/spdlog.h>

#include <random>

#include "config/endpoints.h"
#include "config/media_versions.h"
#include "system/background_priority.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kCatchUpInterval = 5s;
/// Also the delay of the first attempt, which leaves a starting node to its own recovery.
constexpr Duration kCatchUpRetryInterval = 1s;
constexpr Duration kReportInterval = 200ms;
constexpr Duration kLockPollInterval = 25ms;
/// For a request that arrives before this host has the operator's record.
constexpr Duration kStorePollInterval = 20ms;
/// Less than the operator's timeout, so that a silent source is not blamed on its receiver.
constexpr Duration kSourceTimeout = 3s;
/// A receiver sends nothing while it copies from its own files.
constexpr Duration kDownloadIdleTimeout = 60s;

ClusterConfig remove_replacements(ClusterConfig config) {
  apply_host_table(config, {});
  return config;
}

/// The host's side of the connection that carried kInstall.
class OperatorSession {
 public:
  OperatorSession(const ClusterConfig& config, SecureStream& stream,
                  const StreamOpener& open_stream, const StopSignal& stop)
      : config_(config), stream_(stream), open_stream_(open_stream), stop_(stop) {}

  FileDescriptor wait_for_lock() {
    while (true) {
      if (auto lock = try_lock_media(config_); lock.is_open()) return lock;
      if (is_report_due()) send_report(PushVerb::kReportWaiting);
      if (stop_.wait_for(kLockPollInterval)) throw std::runtime_error("the node is stopping");
    }
  }

  void report_progress(const InstallProgress& progress) {
    progress_ = progress;
    if (is_report_due()) send_report(PushVerb::kReportProgress);
  }

  void send_report(PushVerb verb, std::string_view text = {}) {
    send_push_message(stream_,
                      {.verb = verb,
                       .required_bytes = progress_.required_bytes,
                       .remaining_bytes = progress_.remaining_bytes,
                       .fetched_bytes = progress_.fetched_bytes,
                       .step_count = progress_.step_count},
                      text);
  }

  SecureStream& select_stream(std::string error) {
    while (true) {
      if (!error.empty()) {
        if (source_name_.empty()) throw std::runtime_error(error);
        spdlog::warn("cannot fetch media from {}: {}", source_name_, error);
      }
      send_report(PushVerb::kSelectSource, error);
      const std::string name = stream_.receive_message(kMaxAssetNameBytes);
      if (std::exchange(source_name_, name) != name || !error.empty()) source_.reset();
      if (name.empty()) return stream_;
      try {
        return connect_to_source();
      } catch (const std::runtime_error& failure) {
        error = failure.what();
      }
    }
  }

 private:
  SecureStream& connect_to_source() {
    if (source_) return *source_;
    const auto endpoint = find_endpoint(config_, source_name_);
    if (!endpoint) throw std::runtime_error("this cluster.toml lacks that host");
    source_.emplace(open_stream_(endpoint->id, stop_)).set_timeout(kSourceTimeout);
    return *source_;
  }

  bool is_report_due() {
    const LocalTime now = read_monotonic_clock();
    if (now < report_time_) return false;
    report_time_ = now + kReportInterval;
    return true;
  }

  const ClusterConfig& config_;
  SecureStream& stream_;
  const StreamOpener& open_stream_;
  const StopSignal& stop_;
  InstallProgress progress_;
  LocalTime report_time_ = kDistantPast;
  /// Empty for the operator.
  std::string source_name_;
  std::optional<SecureStream> source_;
};

}  // namespace

MediaReplica::MediaReplica(ClusterConfig config, NodeId endpoint, StreamOpener open_stream)
    : config_(remove_replacements(std::move(config))),
      endpoint_(endpoint),
      media_directory_(config_.get_node(endpoint).media_directory),
      open_stream_(std::move(open_stream)),
      thread_([this] { run_catch_up(); }) {}

void MediaReplica::serve_client(SecureStream& stream, const StopSignal& stop) {
  while (true) {
    const PushMessage request = receive_push_message(stream);
    const PushVerb verb = request.header.verb;
    if (verb == PushVerb::kListVersions) {
      send_versions(stream);
    } else if (verb == PushVerb::kReadRecord) {
      const MediaVersion version(request.header.version.value());
      stream.send_message(encode_push_record(unwrap_result(read_push_record(config_, version))));
    } else if (verb == PushVerb::kReserve || verb == PushVerb::kAccept) {
      send_push_message(stream, {.sequence = update_reservation(request)});
    } else if (verb == PushVerb::kInstall) {
      install_for_operator(stream, request, stop);
    } else {
      return serve_download(stream, request.header, stop);
    }
  }
}

void MediaReplica::send_versions(SecureStream& stream) const {
  std::string bytes;
  for (const auto& [sequence, version] : list_push_records(config_)) {
    const bool is_installed =
        !media_directory_.empty() && is_version_installed(config_, media_directory_, version);
    const PushedVersion entry{sequence, version.value, static_cast<std::uint8_t>(is_installed)};
    bytes.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  stream.send_message(bytes);
}

std::uint64_t MediaReplica::update_reservation(const PushMessage& request) {
  const std::scoped_lock lock(mutex_);
  if (request.header.verb == PushVerb::kAccept) {
    const PushRecord record = unwrap_result(decode_push_record(request.text));
    if (record.sequence == reserved_sequence_) write_push_record(config_, record);
    return reserved_sequence_;
  }
  const auto highest = std::max(reserved_sequence_, read_highest_sequence(config_, endpoint_));
  if (request.header.sequence > highest) {
    write_granted_sequence(config_, endpoint_, request.header.sequence);
    reserved_sequence_ = request.header.sequence;
  }
  return highest;
}

void MediaReplica::serve_download(SecureStream& stream, PushHeader request,
                                  const StopSignal& stop) {
  if (media_directory_.empty() || !upload_slots_.try_acquire()) return;
  const std::shared_ptr<void> slot(nullptr, [this](void*) { upload_slots_.release(); });
  stream.set_timeout(kDownloadIdleTimeout);
  std::shared_ptr<const PieceStore> store;
  while (request.verb == PushVerb::kReadPieceList || request.verb == PushVerb::kReadPieces) {
    const MediaVersion version(request.version.value());
    if (!store || store->get_version() != version) store = find_store(version);
    if (!store && stop.wait_for(kStorePollInterval)) return;
    // An installation that has begun again has a new store.
    if (!serve_pieces(stream, config_, store.get(), request)) store.reset();
    request = receive_push_message(stream).header;
  }
}

std::shared_ptr<const PieceStore> MediaReplica::find_store(MediaVersion version) {
  {
    const std::scoped_lock lock(mutex_);
    if (auto store = incoming_store_.lock(); store && store->get_version() == version) return store;
  }
  if (!is_version_installed(config_, media_directory_, version)) return nullptr;
  auto store = std::make_shared<PieceStore>(unwrap_result(read_push_record(config_, version)));
  store->set_complete(get_version_directory(config_, media_directory_, version));
  return store;
}

void MediaReplica::install_for_operator(SecureStream& stream, const PushMessage& request,
                                        const StopSignal& stop) {
  OperatorSession session(config_, stream, open_stream_, stop);
  try {
    const auto store =
        std::make_shared<PieceStore>(unwrap_result(decode_push_record(request.text)));
    if (media_directory_.empty()) {
      install_manifest(config_, store->get_record());
      return session.send_report(PushVerb::kFinish);
    }
    const HostBudget budget(config_.get_budget_path());
    Schedule schedule;
    const auto rate = static_cast<std::int64_t>(request.header.bytes_per_second);
    VersionInstaller installer(config_, endpoint_, session.wait_for_lock(), *store,
                               {{schedule, budget.get_schedules().pause_end, rate},
                                stop,
                                std::bind_front(&OperatorSession::report_progress, &session)});
    {
      const std::scoped_lock lock(mutex_);
      incoming_store_ = store;
    }
    RemoteSource source(*store, std::bind_front(&OperatorSession::select_stream, &session));
    installer.install_version(source);
    spdlog::info("installed media {}", format_media_version(store->get_version()));
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot install the pushed media: {}", error.what());
    return session.send_report(PushVerb::kFinish, error.what());
  }
  session.send_report(PushVerb::kFinish);
}

void MediaReplica::run_catch_up() {
  enter_background("media-catch-up", BackgroundPriority::kLow);
  std::vector<NodeId> peers;
  for (const NodeId peer : list_endpoint_ids(config_)) {
    if (peer != endpoint_ && !config_.get_node(peer).media_directory.empty()) peers.push_back(peer);
  }
  // Each host has its own order, so that their requests spread over the peers.
  std::ranges::shuffle(peers, std::mt19937(endpoint_.value));
  // The attempts of processes that start together do not coincide.
  Duration interval = kCatchUpRetryInterval + (endpoint_.value % 128 * 7ms);
  std::string logged_error;
  for (std::size_t round = 0; !stop_.wait_for(interval); ++round) {
    interval = kCatchUpInterval;
    const NodeId peer = peers[round % peers.size()];
    try {
      if (!catch_up_with(peer)) interval = kCatchUpRetryInterval;
    } catch (const std::exception& error) {
      if (stop_.is_requested()) return;
      // A full disk would give the same error every time, apart from its numbers.
      std::string cause = error.what();
      std::erase_if(cause, [](unsigned char character) { return std::isdigit(character); });
      if (std::exchange(logged_error, cause) != cause)
        spdlog::error("cannot fetch missed media: {}; retrying", error.what());
    }
  }
}

bool MediaReplica::catch_up_with(NodeId peer) {
  std::optional<SecureStream> stream;
  std::vector<PushedVersion> offered;
  try {
    offered = fetch_pushed_versions(stream.emplace(open_stream_(peer, stop_)));
  } catch (const std::runtime_error&) {
    return false;
  }
  std::vector<MediaVersion> missing;
  for (const PushedVersion& entry : offered) {
    const MediaVersion version(entry.version.value());
    if (entry.is_installed != 0 && is_missing(version, &entry == &offered.back()))
      missing.push_back(version);
  }
  if (missing.empty()) return true;
  // A player stays off air until it has the active version.
  if (const auto active = std::ranges::find(missing, read_recorded_version(config_));
      active != missing.end()) {
    std::rotate(missing.begin(), active, active + 1);
  }
  const HostBudget budget(config_.get_budget_path());
  auto& schedules = budget.get_schedules();
  for (const MediaVersion version : missing) {
    auto lock = try_lock_media(config_);
    if (!lock.is_open()) return false;
    stream.emplace(open_stream_(peer, stop_)).set_timeout(kBulkTransferTimeout);
    if (media_directory_.empty()) {
      install_manifest(config_, fetch_push_record(*stream, version));
    } else {
      fetch_version(config_, endpoint_, std::move(lock), *stream, version,
                    {{schedules.download, schedules.pause_end, config_.repair_rate},
                     stop_,
                     [](const InstallProgress&) {}});
    }
    spdlog::info("fetched media {} from {}", format_media_version(version),
                 config_.get_node(peer).name);
  }
  return true;
}

bool MediaReplica::is_missing(MediaVersion version, bool is_latest) const {
  if (media_directory_.empty()) return !is_version_published(config_, version);
  if (is_version_installed(config_, media_directory_, version)) return false;
  // An old version that was deleted here stays deleted.
  return is_latest || !was_version_installed(media_directory_, version) ||
         read_recorded_version(config_) == version;
}

}  // namespace cuelock
