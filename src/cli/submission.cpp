#include "cli/submission.h"

#include <boost/json/serialize.hpp>

#include "client/cluster_client.h"
#include "client/cue_file.h"
#include "client/report_format.h"
#include "control/reply_json.h"
#include "control/request_json.h"
#include "control/staged_media.h"

namespace cuelock {

void add_submission_options(CLI::App& command, SubmissionOptions& options) {
  add_cluster_option(command, options.directory);
  add_json_flag(command, options.json);
  add_field_option<std::string>(command, "--request-id", options.fields, "request_id",
                                "Repeat an id to retry without running twice (default: random)");
  add_field_option<std::string>(command, "--console", options.fields, "console",
                                "Name of the sender, for the cue log");
}

Result<ExitStatus> submit_requests(const SubmissionOptions& options,
                                   const RequestSource& make_requests) {
  const auto config = load_cluster_config(options.directory);
  if (!config) return tl::unexpected(config.error());
  const auto requests = make_requests(load_name_index(*config));
  if (!requests) return tl::unexpected(requests.error());

  const ClusterClient client(*config);
  const auto replies = requests->size() == 1 ? std::vector{client.submit_request(requests->front())}
                                             : client.submit_cues(*requests);
  auto exit_status = ExitStatus::kSuccess;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& request_id = (*requests)[index].request_id;
    const auto& reply = replies[index];
    if (!reply || reply->status != ReplyStatus::kAcknowledged) exit_status = ExitStatus::kFailure;
    if (!reply) {
      print_error(fmt::format("{} did not run: {}", request_id, reply.error().message));
    } else if (options.json) {
      fmt::print("{}\n", serialize(encode_reply(request_id, *reply, config->rig)));
    } else {
      fmt::print("{}: {}\n", request_id, format_reply(*reply, config->rig));
    }
  }
  return exit_status;
}

Result<ExitStatus> submit_fields(const SubmissionOptions& options) {
  return submit_requests(options, [&](const NameIndex& names) {
    auto fields = options.fields;
    fields.emplace("request_id", generate_request_id());
    return decode_request(fields, names).map([](const Request& request) {
      return std::vector{request};
    });
  });
}

}  // namespace cuelock
