#include "api/http_response.h"

#include <boost/json/serialize.hpp>

#include "api/reply_json.h"

namespace cuelock {

HttpResponse make_refusal_response(unsigned status, std::string_view reason_code,
                                   std::string_view message, std::string headers) {
  return {status, serialize(encode_refusal(reason_code, message, /*final=*/false)),
          std::move(headers)};
}

HttpResponse make_oversize_response(std::size_t max_body_bytes) {
  return make_refusal_response(413, "too_large",
                               fmt::format("The body exceeds {} bytes.", max_body_bytes));
}

}  // namespace cuelock
