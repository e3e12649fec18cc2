#pragma once

// MIDI Show Control 1.1: F0 7F device 02 format command data F7.

#include <optional>
#include <string>

#include "adapter/midi_parser.h"
#include "base/result.h"

namespace cuelock {

/// As a device id it addresses all devices, and as a command format all types.
inline constexpr std::uint8_t kMscAll = 0x7f;

enum class MscCommand : std::uint8_t {
  kGo = 0x01,
  kStop = 0x02,
  kResume = 0x03,
  kTimedGo = 0x04,
  kLoad = 0x05,
  kSet = 0x06,
  kAllOff = 0x08,
  kRestore = 0x09,
  kReset = 0x0a,
  kGoOff = 0x0b,
  kStandbyPlus = 0x11,
  kStandbyMinus = 0x12,
};

struct MscMessage {
  std::uint8_t device_id = kMscAll;
  std::uint8_t command_format = kMscAll;
  /// May have a value that has no name.
  MscCommand command = MscCommand::kGo;
  std::string data;
};

/// Each field is digits separated by single dots, or empty.
struct MscCue {
  std::string number;
  std::string list;
  std::string path;
  bool operator==(const MscCue&) const = default;
};

/// Nothing if `message` is not MIDI Show Control.
[[nodiscard]] std::optional<MscMessage> decode_msc_message(const MidiMessage& message);
/// Decodes "number 00 list 00 path", with any extra delimiters and dots. A space, which grandMA can
/// put between executor and page, counts as a dot.
[[nodiscard]] Result<MscCue> decode_msc_cue(std::string_view data);
/// Removes the 12-byte header of a grandMA datagram, and returns whether there was one.
bool remove_grandma_header(std::string_view& datagram);

}  // namespace cuelock
