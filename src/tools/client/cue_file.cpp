#include "client/cue_file.h"

#include <fstream>
#include <random>
#include <set>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/request_json.h"
#include "parsing/unicode.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Unlike read_file, this accepts a pipe.
Result<std::string> read_stream(const std::filesystem::path& path) {
  std::string bytes(kMaxBodyBytes + 1, '\0');
  std::ifstream stream(path, std::ios::binary);
  if (stream.read(bytes.data(), std::ssize(bytes))) {
    return make_error("the file exceeds {} bytes", kMaxBodyBytes);
  }
  if (!stream.eof()) return make_error("{}", describe_errno());
  bytes.resize(stream.gcount());
  return bytes;
}

boost::json::array flatten_documents(const boost::json::array& documents) {
  boost::json::array cues;
  for (const auto& document : documents) {
    if (const auto* array = document.if_array()) {
      cues.insert(cues.end(), array->begin(), array->end());
    } else {
      cues.push_back(document);
    }
  }
  return cues;
}

Result<std::vector<Request>> decode_cues(boost::json::array cues,
                                         const boost::json::object& overrides,
                                         const NameIndex& names) {
  if (cues.empty() || cues.size() > kMaxArrayLength) {
    return make_error("the file has {} cues; it must have 1 to {}", cues.size(), kMaxArrayLength);
  }
  std::vector<Request> requests;
  std::set<std::string> request_ids;
  const auto id_prefix = generate_request_id();
  for (auto& cue : cues) {
    const auto cue_number = requests.size() + 1;
    if (auto* fields = cue.if_object()) {
      fields->emplace("request_id", fmt::format("{}-{}", id_prefix, cue_number));
      for (const auto& [key, value] : overrides) (*fields)[key] = value;
    }
    auto request = decode_cue(cue, names);
    if (!request) return make_error("cue {}: {}", cue_number, request.error().message);
    if (!request_ids.insert(request->request_id).second) {
      return make_error("cue {}: request_id \"{}\" is used by an earlier cue", cue_number,
                        request->request_id);
    }
    requests.push_back(std::move(*request));
  }
  return requests;
}

}  // namespace

std::string generate_request_id() {
  std::random_device device;
  return fmt::format("cli-{:08x}{:08x}", device(), device());
}

Result<std::vector<Request>> read_cue_file(const std::filesystem::path& path,
                                           const boost::json::object& overrides,
                                           const NameIndex& names) {
  auto requests = read_stream(path)
                      .and_then([](const auto& bytes) { return decode_text(bytes, "UTF-8"); })
                      .and_then(parse_json_sequence)
                      .and_then([&](const auto& documents) {
                        return decode_cues(flatten_documents(documents), overrides, names);
                      });
  if (!requests) return make_error("{}: {}", path.string(), requests.error().message);
  return requests;
}

}  // namespace cuelock
