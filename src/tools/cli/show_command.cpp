#include <boost/algorithm/string/replace.hpp>
#include <boost/json/serialize.hpp>

#include "api/reply_json.h"
#include "api/show_alarms.h"
#include "api/staged_media.h"
#include "cli/activation_commands.h"
#include "cli/commands.h"
#include "cli/submission.h"
#include "client/text_format.h"
#include "client/version_prefix.h"
#include "config/client_config.h"
#include "config/media_versions.h"
#include "parsing/unicode.h"
#include "showfile/cue_sheet.h"
#include "showfile/show_file.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

struct ShowArguments {
  fs::path directory;
  fs::path input_path;
  bool json = false;
  fs::path output_path;
  bool force = false;
  fs::path base_path;
  std::optional<std::string> media_version;
  std::optional<std::string> timecode_rate;
  ImportOptions import_options;
};

using ShowHandler = Result<ExitStatus> (*)(const ShowArguments&, const ClusterConfig&);

fs::path get_show_path(const ShowArguments& arguments) {
  return arguments.input_path.empty() ? arguments.directory / kShowFileName : arguments.input_path;
}

Result<ShowFile> read_show_file(const fs::path& path, const ClusterConfig& config) {
  return read_file(path, kMaxShowFileBytes).and_then([&](const std::string& text) {
    auto show = parse_show_file(text, load_name_index(config).get_rig(), path.string());
    const std::string extension = fold_case(path.extension().string());
    if (!show && (extension == ".csv" || extension == ".tsv")) {
      show.error().message += "\nConvert a cue sheet with `cuelock show import`.";
    }
    return show;
  });
}

Result<ExitStatus> write_output(const ShowArguments& arguments, std::string_view text) {
  if (arguments.output_path.empty()) {
    fmt::print("{}", text);
    check_system_call(std::fflush(stdout), "cannot write to standard output");
  } else if (!arguments.force && fs::exists(fs::symlink_status(arguments.output_path))) {
    return make_error("{} exists; pass --force to replace it", arguments.output_path.string());
  } else if (fs::exists(arguments.output_path) && !fs::is_regular_file(arguments.output_path)) {
    return make_error("{} is not a regular file", arguments.output_path.string());
  } else {
    write_file(fs::weakly_canonical(arguments.output_path), text);
  }
  return ExitStatus::kSuccess;
}

void print_summary(const Show& show, bool json) {
  std::size_t cue_count = 0;
  std::size_t action_count = 0;
  for (const CueList& list : show.lists) {
    cue_count += list.cues.size();
    for (const ShowCue& cue : list.cues) action_count += cue.actions.size();
  }
  if (json) {
    const boost::json::object summary{{"name", show.name},
                                      {"list_count", show.lists.size()},
                                      {"cue_count", cue_count},
                                      {"action_count", action_count}};
    print_json(summary);
  } else {
    fmt::print("The show is valid (lists: {}, cues: {}, actions: {}).\n", show.lists.size(),
               cue_count, action_count);
  }
}

/// Without a running cluster, the active version is the one that this machine's players last
/// played.
Result<MediaVersion> select_media_version(const ShowArguments& arguments,
                                          const ClusterConfig& config) {
  if (arguments.media_version)
    return resolve_version_prefix(*arguments.media_version, list_media_versions(config));
  const auto version = fetch_active_version(config.directory);
  return version.value_or(read_recorded_version(config).value_or(MediaVersion()));
}

Result<ExitStatus> run_show_check(const ShowArguments& arguments, const ClusterConfig& config) {
  const auto file = read_show_file(get_show_path(arguments), config);
  if (!file) return tl::unexpected(file.error());
  const Show& show = file->show;
  for (const Alarm& alarm : list_input_alarms(show, find_input_mismatches(show, config.control)))
    print_error("warning: " + alarm.message);
  const auto manifest = select_media_version(arguments, config).and_then([&](MediaVersion version) {
    return read_version_manifest(config, version);
  });
  if (!manifest) return tl::unexpected(manifest.error());
  const auto media = make_media_switch(config.rig, {}, manifest->list_assets());
  if (const auto missing =
          describe_missing_assets(show, media, load_name_index(config).get_rig().assets);
      !missing.empty()) {
    return report_failure(
        arguments.media_version
            ? fmt::format("media version {} lacks {}", *arguments.media_version, missing)
            : fmt::format(
                  "the active media version lacks {}; activate another, or name it with --media",
                  missing));
  }
  print_summary(show, arguments.json);
  return ExitStatus::kSuccess;
}

/// Parsing takes time, so the result is empty unless `text` may have a base_revision.
ShowFile parse_exported_file(const std::string& text, const Rig& rig) {
  if (text.find("base_revision") == std::string::npos) return {};
  return parse_show_file(text, rig).value_or(ShowFile());
}

/// Keeps the comments and the layout of `text`.
std::string replace_revision(const std::string& text, const ShowFile& file,
                             const std::string& revision) {
  return boost::replace_all_copy(text, file.base_revision, revision);
}

/// The next edit of the file starts from the show that it has just loaded.
void update_base_revision(const fs::path& path, const std::string& text, const ShowFile& file,
                          const Rig& rig) {
  const auto new_text = replace_revision(text, file, compute_revision(file.show, rig));
  if (new_text == text || !fs::is_regular_file(path) || read_file(path, kMaxShowFileBytes) != text)
    return;
  try {
    write_file(fs::canonical(path), new_text, static_cast<mode_t>(fs::status(path).permissions()));
  } catch (const std::system_error& error) {
    print_error(fmt::format(
        "warning: base_revision was not updated, so export the show before the next edit: {}",
        error.what()));
  }
}

Result<ExitStatus> run_show_load(const ShowArguments& arguments, const ClusterConfig& config) {
  const fs::path path = get_show_path(arguments);
  const auto text = read_file(path, kMaxShowFileBytes);
  if (!text) return tl::unexpected(text.error());
  const NameIndex names = load_name_index(config);
  const ShowFile file = parse_exported_file(*text, names.get_rig());
  const ClusterClient client(config);
  const auto reply = client.load_show(arguments.force ? replace_revision(*text, file, "") : *text);
  if (is_acknowledged(reply) && !file.base_revision.empty())
    update_base_revision(path, *text, file, names.get_rig());
  if (reply) {
    fmt::print("{}\n", arguments.json ? serialize(encode_reply("", *reply, config.rig))
                                      : path.string() + ": " + format_reply(*reply, config.rig));
    if (is_acknowledged(reply)) print_show_warnings(client);
    return to_exit_status(is_acknowledged(reply));
  }
  // Parsing is most of a load's time, so it is repeated here only to tell bad input from a failure.
  if (const auto show = read_show_file(path, config); !show) return tl::unexpected(show.error());
  const std::string& message = reply.error().message;
  // A voter does not know the path, and uses this prefix for every error in the file.
  const auto prefix = fmt::format("{}:", kShowFileName);
  if (message.find(prefix) == std::string::npos) return report_failure(message);
  return make_error(
      "{}\nThe file is valid on this machine, so that voter lacks a media manifest. Copy {} to "
      "each voter's cluster directory.",
      boost::replace_first_copy(message, prefix, path.string() + ":"),
      (arguments.directory / kVersionsDirectoryName).string());
}

Result<ExitStatus> run_show_export(const ShowArguments& arguments, const ClusterConfig& config) {
  const auto text = ClusterClient(config).export_show();
  if (text) return write_output(arguments, *text);
  return report_failure(text.error().message);
}

Result<ExitStatus> run_show_import(const ShowArguments& arguments, const ClusterConfig& config) {
  ImportOptions options = arguments.import_options;
  if (arguments.timecode_rate) {
    const auto rate = parse_timecode_rate(*arguments.timecode_rate);
    if (!rate) return make_error("--timecode-rate: {}", rate.error().message);
    options.timecode_rate = *rate;
  }
  std::string base_revision;
  if (!arguments.base_path.empty()) {
    auto base = read_show_file(arguments.base_path, config);
    if (!base) return tl::unexpected(base.error());
    options.base = std::move(base->show);
    base_revision = base->base_revision;
  }
  if (options.base.name.empty()) {
    options.base.name = remove_invalid_utf8(arguments.input_path.stem().string());
  }
  const auto bytes = read_file(arguments.input_path, kMaxCueSheetBytes);
  if (!bytes) return tl::unexpected(bytes.error());
  const NameIndex names = load_name_index(config);
  const auto result = import_cue_sheet(*bytes, names.get_rig(), options);
  if (!result) return make_error("{}: {}", arguments.input_path.string(), result.error().message);
  for (const std::string& notice : result->notices) print_error(notice);
  return write_output(arguments, format_show(result->show, names.get_rig(), base_revision));
}

void add_import_options(CLI::App& command, ShowArguments& arguments) {
  ImportOptions& options = arguments.import_options;
  command
      .add_option("SHEET", arguments.input_path,
                  "Spreadsheet, Eos export or Reaper markers, as CSV")
      ->required();
  command.add_option("--base", arguments.base_path,
                     "Show file whose groups and other lists are kept");
  command.add_option("--list", options.list_name, "List of the cues that name none")
      ->capture_default_str();
  command.add_option("--timecode-rate", arguments.timecode_rate, "24, 25, 29.97, 29.97df or 30");
  command.add_option("--timecode-source", options.timecode_source,
                     "Source that the list chases (default: main)");
  command.add_option("--timecode-offset", options.timecode_offset,
                     "HH:MM:SS:FF to add to every trigger");
  command.add_option("--encoding", options.encoding, "Encoding of the sheet")
      ->capture_default_str();
  command.footer("Example: cuelock show import markers.csv --timecode-rate 25 --output song.toml");
}

}  // namespace

void add_show_command(CLI::App& program) {
  CLI::App& show = *program.add_subcommand("show", "Check, load, export and import show files");
  show.require_subcommand(1);
  auto arguments = std::make_shared<ShowArguments>();
  const auto add_subcommand = [&](const char* name, const char* description, ShowHandler handler) {
    CLI::App& command = add_command(show, name, description, [arguments, handler] {
      return load_client_config(arguments->directory).and_then([&](const ClusterConfig& config) {
        return handler(*arguments, config);
      });
    });
    add_cluster_option(command, arguments->directory);
    return &command;
  };
  CLI::App* const check_command =
      add_subcommand("check", "Check a show file; the cluster need not run", run_show_check);
  check_command
      ->add_option("--media", arguments->media_version,
                   "Media version to check against (default: the active one)")
      ->type_name("VERSION");
  CLI::App* const load_command =
      add_subcommand("load", "Replace the loaded show; running cues continue", run_show_load);
  load_command->add_flag("--force", arguments->force,
                         "Load an edited export although the loaded show has changed since");
  for (CLI::App* command : {check_command, load_command}) {
    // An unset shell variable must not select the default file.
    command
        ->add_option("FILE", arguments->input_path,
                     "Show file (default: show.toml in the cluster directory)")
        ->check(CLI::ExistingFile);
    add_json_flag(*command, arguments->json);
  }
  CLI::App* const import_command =
      add_subcommand("import", "Convert a cue sheet to a show file", run_show_import);
  add_import_options(*import_command, *arguments);
  for (CLI::App* command :
       {import_command, add_subcommand("export", "Print the loaded show", run_show_export)}) {
    command->add_option("-o,--output", arguments->output_path,
                        "File to write (default: standard output)");
    command->add_flag("--force", arguments->force, "Replace the output file if it exists");
  }
}

}  // namespace cuelock
