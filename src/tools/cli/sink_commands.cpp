#include "api/json_reader.h"
#include "api/reply_json.h"
#include "cli/commands.h"
#include "client/cluster_client.h"
#include "config/client_config.h"

namespace cuelock {
namespace {

struct SinkCommandArguments {
  std::filesystem::path directory;
  bool json = false;
  std::string player_name;
};

bool takes_player(SinkVerb verb) {
  return verb != SinkVerb::kMute && verb != SinkVerb::kRestore;
}

Result<ExitStatus> run_sink_command(SinkVerb verb, const SinkCommandArguments& arguments) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto player = config->find_node(arguments.player_name).value_or(NodeId());
  if (takes_player(verb) && config->rig.get_role(player) != Role::kPlayer) {
    return make_error("PLAYER is \"{}\"; it must be a player that `cuelock nodes` lists",
                      arguments.player_name);
  }
  const auto reply = ClusterClient(*config).send_sink_command(verb, player);
  if (!reply) return report_failure(reply.error().message);
  const boost::json::value result = encode_sink_reply(verb, *reply, config->rig);
  if (arguments.json) {
    print_json(result);
  } else {
    fmt::print("{}{}{}\n", get_status_name(reply->status),
               result.as_object().contains("message") ? ". " : "",
               ObjectReader(result).read_string("message"));
  }
  return to_exit_status(is_acknowledged(reply));
}

void add_sink_command(CLI::App& program, const std::string& name, SinkVerb verb,
                      const std::string& description) {
  auto arguments = std::make_shared<SinkCommandArguments>();
  CLI::App& command = add_command(program, name, description,
                                  [verb, arguments] { return run_sink_command(verb, *arguments); });
  if (takes_player(verb))
    command.add_option("PLAYER", arguments->player_name, "Player name")->required();
  add_cluster_option(command, arguments->directory);
  add_json_flag(command, arguments->json);
  command.footer("This command goes straight to a sink, and needs no voter.");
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
