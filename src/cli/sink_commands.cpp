#include <boost/json/serialize.hpp>

#include "api/json_reader.h"
#include "api/reply_json.h"
#include "cli/commands.h"
#include "client/cluster_client.h"

namespace cuelock {
namespace {

struct SinkCommandOptions {
  std::filesystem::path directory;
  bool json = false;
  std::string player_name;
};

bool takes_player(SinkVerb verb) {
  return verb != SinkVerb::kMute && verb != SinkVerb::kRestore;
}

Result<ExitStatus> run_sink_command(SinkVerb verb, const SinkCommandOptions& options) {
  const auto config = load_cluster_config(options.directory);
  if (!config) return tl::unexpected(config.error());
  const auto player = config->find_node(options.player_name).value_or(NodeId());
  if (takes_player(verb) && config->rig.get_role(player) != Role::kPlayer) {
    return make_error("PLAYER is \"{}\"; it must be a player that `cuelock nodes` lists",
                      options.player_name);
  }
  const auto reply = ClusterClient(*config).send_sink_command(verb, player);
  if (!reply) {
    print_error(reply.error().message);
    return ExitStatus::kFailure;
  }
  const boost::json::value result = encode_sink_reply(verb, *reply, config->rig);
  if (options.json) {
    fmt::print("{}\n", serialize(result));
  } else {
    fmt::print("{}{}{}\n", get_status_name(reply->status), is_acknowledged(reply) ? "" : ". ",
               ObjectReader(result).read_string("message"));
  }
  return is_acknowledged(reply) ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

void add_sink_command(CLI::App& program, const std::string& name, SinkVerb verb,
                      const std::string& description) {
  auto options = std::make_shared<SinkCommandOptions>();
  CLI::App& command = add_command(program, name, description,
                                  [verb, options] { return run_sink_command(verb, *options); });
  if (takes_player(verb))
    command.add_option("PLAYER", options->player_name, "Player name")->required();
  add_cluster_option(command, options->directory);
  add_json_flag(command, options->json);
  command.footer("This command goes straight to the sink, and needs no voter.");
}

}  // namespace

void add_sink_commands(CLI::App& program) {
  add_sink_command(program, "mute", SinkVerb::kMute, "Black every output; playback continues");
  add_sink_command(program, "restore", SinkVerb::kRestore, "End a mute");
  add_sink_command(program, "takeover", SinkVerb::kTakeOver, "Put a standby player on air");
  add_sink_command(program, "drain", SinkVerb::kDrain,
                   "Keep a player off air while its partner works");
  add_sink_command(program, "undrain", SinkVerb::kUndrain, "End the drain of a player");
}

}  // namespace cuelock
