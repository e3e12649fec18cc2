#include "api/request_json.h"
#include "fuzz_target.h"
#include "support/protocol_fixtures.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const NameIndex names(make_protocol_rig());
  const auto request = parse_request(bytes, names);
  CUELOCK_INVARIANT(!request ||
                    decode_request(encode_request(*request, names.get_rig()), names) == *request);
}
