#pragma once

#include "osc/layer_feedback.h"
#include "osc/osc_tcp_listener.h"
#include "osc/osc_translator.h"

namespace cuelock {

/// Clients that have changed a setting. A further one is refused.
inline constexpr std::size_t kMaxOscSessionCount = 32;
/// A UDP session ends this long after the last packet from its host, as in QLab.
inline constexpr Duration kOscSessionTimeout = 61s;

/// Serves OSC on one UDP and TCP port of a voter.
class OscServer {
 public:
  /// Throws std::system_error if `port` cannot be bound.
  OscServer(AdapterContext& context, std::uint16_t port);

 private:
  /// The settings of one TCP connection or, because many senders use a new port for each message,
  /// of all the UDP ports of one host.
  struct Session {
    OscPeer peer;
    LocalTime last_input_time;
    std::uint16_t reply_port = 0;
    bool always_reply = false;
    std::optional<FeedbackTracker> feedback;
    /// The feedback includes its layers.
    std::optional<SurfaceId> surface;
  };

  void handle_datagram(const ReceivedBytes& datagram, const std::string& console);
  void handle_packet(const OscPeer& peer, std::string_view packet, Arrival arrival);
  [[nodiscard]] Result<OscTranslation> translate_messages(const OscPeer& peer,
                                                          const std::vector<OscMessage>& messages,
                                                          LocalTime arrival);
  void submit_translation(const OscPeer& peer, const std::vector<OscMessage>& messages,
                          Result<OscTranslation> translation, Arrival arrival);
  /// Translates `messages` again once this voter has every acknowledged show load.
  void hold_packet(const OscPeer& peer, const std::vector<OscMessage>& messages, Arrival arrival);
  void refuse_held_packet(const OscPeer& peer, const std::vector<OscMessage>& messages,
                          RefusalReason reason);
  void submit_batch(const OscPeer& peer, OscBatch batch, Arrival arrival);
  /// Records the GOs of an Eos console among `messages` whose cue the show lacks.
  void record_ignored_gos(const OscPeer& peer, const std::vector<OscMessage>& messages,
                          Arrival arrival);
  void handle_session_message(const OscPeer& peer, const OscSessionMessage& message);
  void change_setting(const OscPeer& peer, const OscSessionMessage& message);
  void send_feedback(const StatusUpdate& update);

  [[nodiscard]] Session* find_session(const OscPeer& peer);
  void expire_sessions();
  void reject_input(const OscPeer& peer, const std::string& address, const Error& error,
                    std::string_view reason_code = "invalid_request");
  void send_message(const OscPeer& peer, const OscMessage& message, bool is_logged_result = false);

  AdapterContext& context_;
  std::vector<const Socket*> udp_sockets_;
  OscTcpListener tcp_listener_;
  std::vector<Session> sessions_;
  std::size_t held_packet_count_ = 0;
  /// The part of ControlHub::get_command_count that came from held packets.
  std::int64_t held_command_count_ = 0;
  /// Set while a session has feedback.
  Subscription subscription_;
  LayerFeedback layer_feedback_{context_.get_hub()};
};

}  // namespace cuelock
