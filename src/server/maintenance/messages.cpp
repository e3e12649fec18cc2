#include "maintenance/messages.h"

#include <boost/describe.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "api/json_reader.h"
#include "maintenance/host_inspection.h"

namespace cuelock {

// NOLINTBEGIN(readability-identifier-naming): the macros declare Boost's names.
BOOST_DESCRIBE_ENUM(MaintenanceVerb, kGetState, kInspect, kAssign, kRestart, kCollect,
                    kCollectFrames, kInspectTls, kLockRestarts, kReadClock, kMeasureLoad, kTrace,
                    kPushMedia, kShutDown, kReadLog, kGetLayout, kInstallLayout, kCollectFrom)
BOOST_DESCRIBE_STRUCT(NodeId, (), (value))
BOOST_DESCRIBE_STRUCT(Incarnation, (), (value))
BOOST_DESCRIBE_STRUCT(HostAssignment, (), (node, generation, spare))
BOOST_DESCRIBE_STRUCT(MaintenanceRequest, (), (verb, endpoint, assignment))
BOOST_DESCRIBE_STRUCT(EndpointState, (),
                      (node, incarnation, assignments, program_version, spare_names))
BOOST_DESCRIBE_STRUCT(LinkMeasurement, (),
                      (peer, sent_count, lost_count, min_round_trip_us, network))
BOOST_DESCRIBE_STRUCT(LoadedLinks, (), (sent_count, lost_count, fan_out, median_round_trip_us))
BOOST_DESCRIBE_STRUCT(HostInspection, (),
                      (program_version, settings_hash, control_hash, token_hash,
                       has_real_time_priority, receive_buffer_bytes, send_buffer_bytes,
                       max_neighbour_count, clock_error_us, links, disk_error, median_sync_us,
                       free_disk_bytes, media_versions, media_error, exposed_secrets,
                       loses_markers_at_logout, input_errors, foreign_directories))
BOOST_DESCRIBE_STRUCT(TlsInspection, (), (error, certificate_chain))
BOOST_DESCRIBE_STRUCT(LayoutState, (), (error, installed_layout, table_hash, view_hash))
// NOLINTEND(readability-identifier-naming)

template <typename Value>
std::string encode_maintenance_message(const Value& value) {
  return serialize(boost::json::value_from(value));
}

template <typename Value>
Result<Value> decode_maintenance_message(std::string_view text) {
  auto json = parse_json(text);
  if (!json) return tl::unexpected(json.error());
  // Boost.JSON requires every member, also an optional one.
  if (auto* const object = json->if_object(); object && std::is_same_v<Value, EndpointState>) {
    for (const auto* key : {"program_version", "spare_names"}) object->emplace(key, nullptr);
  }
  auto value = boost::json::try_value_to<Value>(*json);
  if (!value) return make_error("the peer runs another version: {}", value.error().message());
  return *std::move(value);
}

Result<HostInspection> decode_inspection(std::string_view text) {
  return parse_json(text).and_then([&](const boost::json::value& json) -> Result<HostInspection> {
    const std::string version(ObjectReader(json).read_string("program_version"));
    if (version != get_program_version()) return HostInspection{version};
    return decode_maintenance_message<HostInspection>(text);
  });
}

template std::string encode_maintenance_message(const bool&);
template std::string encode_maintenance_message(const std::int64_t&);
template std::string encode_maintenance_message(const MaintenanceRequest&);
template std::string encode_maintenance_message(const EndpointState&);
template std::string encode_maintenance_message(const HostInspection&);
template std::string encode_maintenance_message(const LoadedLinks&);
template std::string encode_maintenance_message(const TlsInspection&);
template std::string encode_maintenance_message(const HostAssignment&);
template std::string encode_maintenance_message(const LayoutState&);
template Result<LayoutState> decode_maintenance_message(std::string_view);
template Result<bool> decode_maintenance_message(std::string_view);
template Result<std::int64_t> decode_maintenance_message(std::string_view);
template Result<MaintenanceRequest> decode_maintenance_message(std::string_view);
template Result<EndpointState> decode_maintenance_message(std::string_view);
template Result<HostInspection> decode_maintenance_message(std::string_view);
template Result<LoadedLinks> decode_maintenance_message(std::string_view);
template Result<TlsInspection> decode_maintenance_message(std::string_view);
template Result<HostAssignment> decode_maintenance_message(std::string_view);

}  // namespace cuelock
