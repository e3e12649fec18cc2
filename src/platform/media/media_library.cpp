#include "media/media_library.h"

namespace cuelock {

MediaLibrary::MediaLibrary(std::unique_ptr<ChunkReader> initial_reader)
    : initial_version_(initial_reader->get_version()), selected_version_(initial_version_) {
  add_reader(std::move(initial_reader));
}

ChunkReader* MediaLibrary::find_reader(MediaVersion version) const {
  if (version == MediaVersion()) version = initial_version_;
  for (const Entry* entry = buckets_[version.value % kBucketCount]; entry != nullptr;
       entry = entry->next_in_bucket) {
    if (entry->reader->get_version() == version) return entry->reader.get();
  }
  return nullptr;
}

void MediaLibrary::select_version(MediaVersion version) {
  if (version == MediaVersion()) version = initial_version_;
  if (selected_version_.exchange(version) != version) notifier_.notify();
  has_selection_ = true;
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

void MediaLibrary::add_reader(std::unique_ptr<ChunkReader> reader) {
  auto& bucket = buckets_[reader->get_version().value % kBucketCount];
  bucket = &entries_.emplace_back(Entry{std::move(reader), bucket});
}

void MediaLibrary::publish_status(const MediaStatus& status) {
  const std::scoped_lock lock(status_mutex_);
  published_status_ = status;
}

}  // namespace cuelock
