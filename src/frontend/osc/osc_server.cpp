#include "osc/osc_server.h"

#include <boost/json/serialize.hpp>

#include "api/reply_json.h"
#include "model/broadcast_id.h"
#include "osc/osc_command_reader.h"
#include "system/clock.h"

namespace cuelock {
namespace {

using enum OscSessionMessage::Type;

constexpr std::size_t kMaxHeldPacketCount = 256;
constexpr Duration kMaxSharedPacketAge = 100ms;

OscMessage make_reply(const std::string& address, bool succeeded, boost::json::value data) {
  const boost::json::object json{
      {"address", address}, {"status", succeeded ? "ok" : "error"}, {"data", std::move(data)}};
  return {"/reply" + address, {boost::json::serialize(json)}};
}

bool names_asset(const OscMessage& message) {
  return message.address.ends_with("/play") || message.address.ends_with("/loop");
}

}  // namespace

OscServer::OscServer(AdapterContext& context, std::uint16_t port)
    : context_(context),
      udp_sockets_(
          context.listen_for_datagrams({.port = port, .is_on_all_voters = true},
                                       std::bind_front(&OscServer::handle_datagram, this))),
      tcp_listener_(context, port, std::bind_front(&OscServer::handle_packet, this)) {}

void OscServer::handle_datagram(const ReceivedBytes& datagram, const std::string& console) {
  OscPeer peer{console, datagram.sender, 0, datagram.address_index};
  if (datagram.is_shared) {
    peer.datagram_hash = hash_bytes(datagram.bytes);
    peer.is_shared = true;
    peer.is_stale = read_monotonic_clock() - datagram.arrival > kMaxSharedPacketAge;
  }
  handle_packet(peer, datagram.bytes, datagram.get_datagram_arrival());
}

void OscServer::handle_packet(const OscPeer& peer, std::string_view packet, Arrival arrival) {
  expire_sessions();
  if (auto* session = find_session(peer)) session->last_input_time = arrival.latest;
  const auto messages = decode_osc_packet(packet);
  if (!messages)
    return context_.report_ignored_input("OSC", peer.console, messages.error().message);
  auto translation = translate_messages(peer, *messages, arrival.latest);
  if (!translation && std::ranges::any_of(*messages, names_asset) &&
      context_.get_hub().reload_media_names()) {
    translation = translate_messages(peer, *messages, arrival.latest);
  }
  if (!translation && is_unknown_surface(translation.error()))
    return hold_packet(peer, *messages, arrival);
  submit_translation(peer, *messages, std::move(translation), arrival);
}

void OscServer::submit_translation(const OscPeer& peer, const std::vector<OscMessage>& messages,
                                   Result<OscTranslation> translation, Arrival arrival) {
  if (!translation) return reject_input(peer, messages.front().address, translation.error());
  for (const auto& message : translation->session_messages) handle_session_message(peer, message);
  for (auto& batch : translation->batches) submit_batch(peer, std::move(batch), arrival);
  record_ignored_gos(peer, messages, arrival);
}

void OscServer::hold_packet(const OscPeer& peer, const std::vector<OscMessage>& messages,
                            Arrival arrival) {
  if (held_packet_count_ == kMaxHeldPacketCount)
    return refuse_held_packet(peer, messages, RefusalReason::kOverloaded);
  ++held_packet_count_;
  auto& hub = context_.get_hub();
  hub.confirm_show(
      [this, &hub, peer, messages, arrival,
       direct_count = hub.get_command_count() - held_command_count_](const Reply& reply) {
        --held_packet_count_;
        auto translation = translate_messages(peer, messages, arrival.latest);
        if (!translation && reply.status != ReplyStatus::kAcknowledged)
          return refuse_held_packet(peer, messages, reply.reason);
        // No command waits behind a held packet, so that must not run after one.
        const auto command_count = hub.get_command_count();
        if (translation && command_count - held_command_count_ != direct_count)
          return refuse_held_packet(peer, messages, RefusalReason::kSuperseded);
        submit_translation(peer, messages, std::move(translation), arrival);
        held_command_count_ += hub.get_command_count() - command_count;
      });
}

void OscServer::refuse_held_packet(const OscPeer& peer, const std::vector<OscMessage>& messages,
                                   RefusalReason reason) {
  const auto& address = messages.front().address;
  reject_input(peer, address,
               {fmt::format("{}: this voter did not know the surface or group, but may have lacked "
                            "the last show load; send the command again",
                            address)},
               get_reason_code(reason));
}

void OscServer::record_ignored_gos(const OscPeer& peer, const std::vector<OscMessage>& messages,
                                   Arrival arrival) {
  for (const auto& message : messages) {
    if (!message.address.ends_with("/fire")) continue;
    const auto translate_go = [this, peer, go = OscMessage{message.address, {}, message.time_tag},
                               arrival] {
      return translate_messages(peer, {go}, arrival.latest).value_or(OscTranslation()).batches;
    };
    if (!translate_go().empty()) continue;
    context_.get_ignored_gos().add_go(arrival, [this, peer, translate_go](Arrival go_arrival) {
      auto batches = translate_go();
      if (!batches.empty()) submit_batch(peer, std::move(batches.front()), go_arrival);
      return !batches.empty();
    });
  }
}

Result<OscTranslation> OscServer::translate_messages(const OscPeer& peer,
                                                     const std::vector<OscMessage>& messages,
                                                     LocalTime arrival) {
  const auto& hub = context_.get_hub();
  const auto wall_time = std::chrono::system_clock::now() - (read_monotonic_clock() - arrival);
  return translate_osc_messages(messages, *hub.get_show(), hub.get_names(), wall_time,
                                peer.is_shared);
}

void OscServer::submit_batch(const OscPeer& peer, OscBatch batch, Arrival arrival) {
  const Rig& rig = context_.get_hub().get_rig();
  // An immediate cue already gets the earliest frame that is possible.
  std::optional<LocalTime> due_time;
  if (batch.delay > (rig.lead_frames - 1) * rig.frame_rate.get_period())
    due_time = arrival.latest + batch.delay;
  // With the time tag in the id, a voter that omits one batch cannot shift the others.
  const auto id_prefix =
      peer.is_shared ? format_broadcast_prefix(
                           peer.console, fmt::format("{} {}", peer.datagram_hash, batch.time_tag),
                           context_.get_hub().get_node(), kSharedOscIdPrefix)
                     : "osc";
  const auto result = context_.submit_command(
      std::move(batch.command), {id_prefix, peer.console, arrival}, due_time,
      [this, &rig, peer, address = batch.address](const std::string& request_id,
                                                  const Reply& reply) {
        if (reply.reason == RefusalReason::kBroadcastCopy) return;
        const bool succeeded = reply.status == ReplyStatus::kAcknowledged;
        const auto* session = find_session(peer);
        if (!succeeded || (session != nullptr && session->always_reply))
          send_message(peer, make_reply(address, succeeded, encode_reply(request_id, reply, rig)),
                       /*is_logged_result=*/reply.log_index != LogIndex());
      });
  if (!result) reject_input(peer, batch.address, result.error());
}

void OscServer::handle_session_message(const OscPeer& peer, const OscSessionMessage& message) {
  switch (message.type) {
    case kThump:
      return send_message(peer, make_reply(message.address, true, "thump"));
    case kVersion:
      return send_message(peer, make_reply(message.address, true, CUELOCK_VERSION));
    case kConnect:
      return send_message(peer, make_reply(message.address, true, "ok"));
    case kDisconnect:
      if (const auto* session = find_session(peer))
        sessions_.erase(sessions_.begin() + (session - sessions_.data()));
      return;
    default:
      return change_setting(peer, message);
  }
}

void OscServer::change_setting(const OscPeer& peer, const OscSessionMessage& message) {
  auto* session = find_session(peer);
  if (session == nullptr) {
    if (sessions_.size() == kMaxOscSessionCount) {
      return reject_input(
          peer, message.address,
          {fmt::format("this voter already has {} OSC sessions", kMaxOscSessionCount)});
    }
    session = &sessions_.emplace_back(
        Session{peer, read_monotonic_clock(), context_.get_config().osc_reply_port});
  }
  if (message.type == kReplyPort) session->reply_port = message.value;
  if (message.type == kAlwaysReply) session->always_reply = message.value != 0;
  if (message.type != kUpdates) return;

  session->peer = peer;
  session->peer.is_stale = false;
  session->surface = message.surface;
  session->feedback = message.value != 0 ? std::optional(FeedbackTracker()) : std::nullopt;
  if (!subscription_)
    subscription_ =
        context_.get_hub().subscribe([this](const auto& update) { send_feedback(*update); });
}

void OscServer::send_feedback(const StatusUpdate& update) {
  expire_sessions();
  const auto values = list_feedback_values(update.status, context_.get_hub().get_node(),
                                           context_.get_hub().get_rig(), update.asset_alarm);
  bool has_subscriber = false;
  for (auto& session : sessions_) {
    if (!session.feedback) continue;
    has_subscriber = true;
    // A voter that becomes the leader starts by sending every value.
    if (session.peer.is_shared && !context_.is_leader()) session.feedback.emplace();
    auto session_values = values;
    if (session.surface) layer_feedback_.add_values(*session.surface, session_values);
    for (const auto& message : session.feedback->select_messages(session_values))
      send_message(session.peer, message);
  }
  if (!has_subscriber) subscription_.reset();
}

OscServer::Session* OscServer::find_session(const OscPeer& peer) {
  const auto found = std::ranges::find_if(sessions_, [&](const Session& session) {
    return session.peer.address.host == peer.address.host &&
           session.peer.connection_id == peer.connection_id;
  });
  return found == sessions_.end() ? nullptr : &*found;
}

void OscServer::expire_sessions() {
  std::erase_if(sessions_, [&, now = read_monotonic_clock()](const Session& session) {
    const auto id = session.peer.connection_id;
    return id != 0 ? !tcp_listener_.is_connected(id)
                   : now - session.last_input_time > kOscSessionTimeout;
  });
}

void OscServer::reject_input(const OscPeer& peer, const std::string& address, const Error& error,
                             std::string_view reason_code) {
  context_.report_ignored_input("OSC", peer.console, error.message);
  send_message(peer, make_reply(address, false,
                                encode_refusal(reason_code, error.message, /*final=*/false)));
}

void OscServer::send_message(const OscPeer& peer, const OscMessage& message,
                             bool is_logged_result) {
  // Of a shared packet, the log has one result that is no copy. The leader sends everything else.
  if (peer.is_shared && !is_logged_result && (peer.is_stale || !context_.is_leader())) return;
  const auto packet = encode_osc_message(message);
  if (peer.connection_id != 0) return tcp_listener_.send_packet(peer.connection_id, packet);
  const auto* session = find_session(peer);
  const auto port = session != nullptr ? session->reply_port : context_.get_config().osc_reply_port;
  const Socket& socket = *udp_sockets_.at(peer.address_index);
  const SocketAddress recipient{peer.address.host, port != 0 ? port : peer.address.port};
  if (peer.is_shared) return socket.send_from_outgoing_interface(packet, recipient);
  socket.send_bytes(packet, recipient);
}

}  // namespace cuelock
