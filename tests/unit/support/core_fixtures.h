#pragma once

#include <string>
#include <vector>

#include "model/devices.h"
#include "model/node.h"
#include "storage/memory_page_store.h"
#include "storage/memory_segments.h"

namespace cuelock::fixtures {

inline Rig make_rig(std::size_t voter_count = 3, std::size_t surface_count = 2) {
  Rig rig{.voter_count = voter_count, .assets = {{"asset-0", 100}, {"asset-1", 10}}};
  for (std::size_t index = 0; index < surface_count; ++index) {
    rig.surfaces.push_back({"surface-" + std::to_string(index)});
  }
  return rig;
}

inline Request make_play_request(const std::string& request_id, SurfaceId surface = {}) {
  return {.request_id = request_id, .command = Cue{{Action{.surfaces = {surface}}}}};
}

inline StampedRequest make_stamped_cue(const std::string& request_id, std::int64_t frame) {
  return {make_play_request(request_id), ShowFrame(frame - 3), ShowFrame(frame), ShowFrame(frame)};
}

inline LogPosition make_position(std::int64_t term, std::int64_t index) {
  return {Term(term), LogIndex(index)};
}

/// A log of timed entries with the given terms and opaque payloads.
inline Log make_log(const std::vector<int>& terms, std::size_t payload_bytes = 1) {
  Log log;
  for (const int term : terms) {
    log.append_entry({Term(term), true, SharedBytes(std::string(payload_bytes, 'x'))});
  }
  return log;
}

/// Empties the outbox and returns its messages of one type.
template <typename Type>
std::vector<Type> take_messages(NodeContext& context) {
  std::vector<Type> messages;
  for (const auto& outgoing : std::exchange(context.outbox, {})) {
    if (const auto* message = std::get_if<Type>(outgoing.message.get()))
      messages.push_back(*message);
  }
  return messages;
}

/// A disk whose writes complete when the test says so.
struct ManualDisk final : Disk {
  MemorySegments segments;
  std::uint64_t segment_bytes = 64 * kDiskBlockBytes;
  std::optional<Marker> marker;
  std::string member_marker;
  std::optional<LogWrite> pending_write;
  MemoryPageStore page_store;

  [[nodiscard]] Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const override {
    return segments.read_next_segment(minimum);
  }
  [[nodiscard]] std::uint64_t get_segment_bytes() const override { return segment_bytes; }
  void start_write(LogWrite write) override { pending_write = std::move(write); }
  [[nodiscard]] WriteState get_write_state() const override {
    return pending_write ? WriteState::kInProgress : WriteState::kSynced;
  }
  std::optional<Marker> read_marker() override { return marker; }
  void write_marker(const std::optional<Marker>& value) override {
    marker = value;
    if (!value) member_marker.clear();
  }
  std::string read_member_marker() override { return member_marker; }
  void write_member_marker(std::string_view bytes) override { member_marker = bytes; }
  PageStore& get_page_store() override { return page_store; }

  void complete_write() {
    if (!pending_write) return;
    segments.apply_write(*pending_write);
    pending_write.reset();
  }
};

}  // namespace cuelock::fixtures
