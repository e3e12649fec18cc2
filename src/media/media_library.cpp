#include "media/media_library.h"

namespace cuelock {

MediaLibrary::MediaLibrary(std::unique_ptr<ChunkReader> initial_reader)
    : readers_{std::move(initial_reader)}, selected_version_(readers_[0]->get_version()) {}

ChunkReader* MediaLibrary::find_reader(MediaVersion version) const {
  for (const auto& reader : std::span(readers_).first(reader_count_)) {
    if (version == MediaVersion() || version == reader->get_version()) return reader.get();
  }
  return nullptr;
}

void MediaLibrary::select_version(MediaVersion version) {
  if (version == MediaVersion()) version = readers_[0]->get_version();
  if (selected_version_.exchange(version) != version) notifier_.notify();
}

void MediaLibrary::request_version(MediaVersion version) {
  if (requested_version_.exchange(version) != version) notifier_.notify();
}

MediaStatus MediaLibrary::get_status() {
  if (const std::unique_lock lock(status_mutex_, std::try_to_lock); lock) {
    received_status_ = published_status_;
  }
  if (received_status_.version == get_selected_version()) return received_status_;
  return {.version = selected_version_, .staged_versions = received_status_.staged_versions};
}

Result<> MediaLibrary::add_reader(std::unique_ptr<ChunkReader> reader) {
  if (reader_count_ == kMaxVersionCount) {
    return make_error("{} versions are open; restart the player", kMaxVersionCount);
  }
  readers_[reader_count_] = std::move(reader);
  ++reader_count_;
  return {};
}

void MediaLibrary::publish_status(const MediaStatus& status) {
  const std::scoped_lock lock(status_mutex_);
  published_status_ = status;
}

}  // namespace cuelock
