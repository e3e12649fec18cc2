#include "media/verification_pass.h"

#include "system/background_priority.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr int kUnread = 0;
constexpr int kIntact = 1;

/// Each thread keeps one read in flight.
std::int64_t choose_thread_count(std::int64_t bytes_per_second) {
  constexpr std::int64_t kMaxThreadCount = 8;
  constexpr std::int64_t kRatePerThread = 400'000'000;
  if (bytes_per_second == 0) return kMaxThreadCount;
  return std::min(1 + (bytes_per_second / kRatePerThread), kMaxThreadCount);
}

}  // namespace

VerificationPass::VerificationPass(const ChunkReader& reader, RateLimiter limiter,
                                   std::function<void()> on_change)
    : reader_(reader),
      limiter_(limiter),
      on_change_(std::move(on_change)),
      start_time_(read_monotonic_clock()),
      total_bytes_(static_cast<std::int64_t>(reader.get_manifest().count_bytes())),
      results_(reader.get_layout().count_extents()),
      buffers_(choose_thread_count(limiter.get_rate())) {
  for (ExtentBuffer& buffer : buffers_) {
    threads_.emplace_back([this, &buffer] { scan_extents(buffer); });
  }
}

void VerificationPass::scan_extents(ExtentBuffer& buffer) {
  enter_background("media-verify", BackgroundPriority::kIdle);
  bool is_file_present = true;
  for (std::size_t index = next_index_++; index < results_.size(); index = next_index_++) {
    const Extent extent = reader_.get_layout().get_extent(index);
    // A read that returned nothing leaves its reservation to the next one.
    if (is_file_present ? !limiter_.acquire_bytes(extent.size, stop_) : stop_.is_requested())
      return;
    const std::string_view bytes = buffer.read_extent(reader_.get_path(extent.first.asset), extent);
    is_file_present = !bytes.empty();
    record_extent(index, reader_.get_table().find_damage(extent, bytes).count());
    if ((scanned_bytes_ += static_cast<std::int64_t>(extent.size)) == total_bytes_) on_change_();
  }
}

void VerificationPass::update_extent(std::size_t extent_index, std::size_t damaged_chunk_count) {
  if (results_[extent_index] != kUnread) record_extent(extent_index, damaged_chunk_count);
}

void VerificationPass::record_extent(std::size_t extent_index, std::size_t damaged_chunk_count) {
  const auto size = static_cast<std::int64_t>(reader_.get_layout().get_extent(extent_index).size);
  const auto result = static_cast<std::uint8_t>(kIntact + damaged_chunk_count);
  const int previous = results_[extent_index].exchange(result);
  verified_bytes_ += (result == kIntact ? size : 0) - (previous == kIntact ? size : 0);
  const int increase = result - std::max(previous, kIntact);
  damaged_chunk_count_ += increase;
  if (increase > 0) on_change_();
}

bool VerificationPass::is_damaged(std::size_t extent_index) const {
  return results_[extent_index] > kIntact;
}

MediaStatus VerificationPass::get_status() const {
  constexpr std::chrono::duration<double> kMaxEstimate = 1000h;
  MediaStatus status{.version = reader_.get_version(),
                     .phase = MediaPhase::kVerified,
                     .verified_bytes = verified_bytes_,
                     .total_bytes = total_bytes_,
                     .damaged_chunk_count = damaged_chunk_count_};
  if (status.verified_bytes == total_bytes_) return status;
  status.phase = status.damaged_chunk_count > 0 ? MediaPhase::kRepairing : MediaPhase::kVerifying;
  if (status.verified_bytes > 0) {
    const std::chrono::duration<double> elapsed = read_monotonic_clock() - start_time_;
    status.remaining_time = std::chrono::duration_cast<Duration>(std::min(
        elapsed * (total_bytes_ - status.verified_bytes) / status.verified_bytes, kMaxEstimate));
  }
  return status;
}

}  // namespace cuelock
