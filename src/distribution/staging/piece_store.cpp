#include "staging/piece_store.h"

#include <fcntl.h>

namespace cuelock {

PieceStore::PieceStore(PushRecord record)
    : record_(std::move(record)),
      version_(record_.manifest.compute_version()),
      files_(record_.files.size()) {}

void PieceStore::set_file(AssetId asset, const std::filesystem::path& path, bool is_complete) {
  const std::size_t piece_count = count_pieces(record_.manifest.assets[asset.value].size);
  const std::scoped_lock lock(mutex_);
  files_[asset.value] = {path, std::vector(piece_count, is_complete)};
  changed_.notify_all();
}

void PieceStore::set_complete(const std::filesystem::path& version_directory) {
  for (AssetId asset; asset.value < files_.size(); ++asset)
    set_file(asset, get_asset_path(version_directory, record_.manifest.assets[asset.value]), true);
}

void PieceStore::add_piece(AssetId asset, std::size_t piece_index) {
  const std::scoped_lock lock(mutex_);
  files_[asset.value].has_piece[piece_index] = true;
  changed_.notify_all();
}

bool PieceStore::wait_for_file(AssetId asset, Duration timeout) const {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, timeout, [&] { return !files_.at(asset.value).path.empty(); });
}

bool PieceStore::wait_for_piece(AssetId asset, std::size_t piece_index, Duration timeout) const {
  std::unique_lock lock(mutex_);
  const File& file = files_.at(asset.value);
  return changed_.wait_for(lock, timeout, [&] {
    return piece_index < file.has_piece.size() && file.has_piece[piece_index];
  });
}

FileDescriptor PieceStore::open_asset(AssetId asset) const {
  // The installer removes a partial file only after it has replaced the path.
  const std::scoped_lock lock(mutex_);
  return open_file(files_.at(asset.value).path, O_RDONLY);
}

}  // namespace cuelock
