#pragma once

#include <array>
#include <string>

#include "model/node.h"

namespace cuelock {

/// A cue of coalesced fader levels. Its request_id names the voter and its process.
[[nodiscard]] Request make_fader_request(const NodeContext& context, std::int64_t sequence,
                                         Cue cue);

/// Orders the fader cues of each voter's processes. One process has only one in flight, but its
/// last can be delayed until the next process has sent one.
class FaderOrder {
 public:
  /// Ignores other requests.
  void add_request(const StampedRequest& stamped);
  /// Whether the log has a fader cue that another process of the same voter received no earlier.
  [[nodiscard]] bool is_overtaken(const StampedRequest& stamped) const;

 private:
  struct LastCue {
    std::string id_prefix;
    ShowFrame received_frame;
  };

  std::array<LastCue, kMaxVoterCount> last_cues_;
};

}  // namespace cuelock
