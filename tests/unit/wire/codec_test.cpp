#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/core_fixtures.h"
#include "wire/message_codec.h"
#include "wire/operation_codec.h"
#include "wire/secure_channel.h"

namespace cuelock::fixtures {
namespace {

TEST(OperationCodec, PreservesEveryField) {
  const SurfaceSet surfaces{SurfaceId(0), SurfaceId(9), SurfaceId(511)};
  const Action action{ActionType::kFade, surfaces, 3, AssetId(4), true, 5, 6, 7};
  const StampedRequest stamped{{"id\xff", "foh", Cue{{action, action}}, ShowFrame(0), 0, 8},
                               ShowFrame(9),
                               ShowFrame(10),
                               ShowFrame(11),
                               surfaces,
                               LogIndex(12),
                               ShowFrame(13)};
  const Refusal refusal{RefusalReason::kSurfaceDark, surfaces};
  const std::vector<Operation> operations{
      TermStart{},
      Readmit{NodeId(2), Incarnation(UINT64_MAX)},
      stamped,
      StampedRequest{{.command = Cancel{"target"}}},
      StampedRequest{{.command = ServiceChange{SurfaceId(3), true}}},
      RefusedRequest{stamped, refusal},
      Reschedule{LogIndex(1), ShowFrame(2), surfaces, {{LogIndex(3), refusal}}},
      Outcome{LogIndex(4), {{LogIndex(3), surfaces}}},
      TakeoverList{{{SurfaceId(1), Epoch(2), ShowFrame(3)}}}};
  for (const auto& operation : operations) {
    EXPECT_EQ(decode_entry(encode_entry(Term(1), operation)), operation) << operation.index();
  }
}

RC_GTEST_PROP(OperationCodec, PreservesRunsOfSurfaces,
              (const std::vector<std::pair<std::uint16_t, std::uint8_t>>& runs)) {
  Action action;
  for (const auto& [first, length] : runs) {
    for (std::size_t offset = 0; offset < length % 24U; ++offset)
      action.surfaces.insert(SurfaceId((first + offset) % kMaxSurfaceCount));
  }
  const Request request{.command = Cue{{action}}};
  RC_ASSERT(EncodedRequest(request).to_request() == request);
}

TEST(OperationCodec, AllSurfacesOfALargeRigTakeFewBytes) {
  const Request request{.command = Cue{{{.surfaces = SurfaceSet::make_prefix(kMaxSurfaceCount)}}}};
  EXPECT_EQ(EncodedRequest(request).bytes.size(), 11);
  EXPECT_EQ(EncodedRequest(request).to_request(), request);
}

TEST(OperationCodec, StoredEncodingIsStable) {
  const auto entry = encode_entry(Term(1), Reschedule{LogIndex(5), ShowFrame(300), {SurfaceId(1)}});
  EXPECT_EQ(entry.payload.get_view(), "\x2a\x08\x08\x05\x10\xac\x02\x1a\x01\x02");
  EXPECT_TRUE(entry.timed);
}

TEST(MessageCodec, DistinguishesAnAbsentFieldFromZero) {
  for (const auto expected : {std::optional<LogIndex>(), std::optional(LogIndex(0))}) {
    const auto decoded = decode_message(encode_message(AppendReply{.resend_after = expected}));
    EXPECT_EQ(std::get<AppendReply>(decoded.value_or(Message())).resend_after, expected);
  }
}

TEST(MessageCodec, EachSliceOfABatchFitsOneDatagram) {
  const LogPosition position = make_position(std::int64_t{3} << 32, 100'000'000);
  SecureChannel channel({}, make_rig(), NodeId(0), Incarnation(1));
  for (const std::size_t payload_bytes : {2, 60, 300, 1260}) {
    const auto log = make_log(std::vector(200, INT32_MAX), payload_bytes);
    auto slice = log.copy_batch(LogIndex(0), log.get_last_index()).front();
    slice.previous = position;
    std::string datagrams;
    channel.seal_message(NodeId(1),
                         encode_message(AppendRequest{position.term,
                                                      slice,
                                                      position.index,
                                                      position.index,
                                                      Incarnation(1),
                                                      VoterSet(31),
                                                      {position, true}}),
                         false, datagrams);
    EXPECT_LE(datagrams.size(), kMaxDatagramBytes) << payload_bytes;
  }
}

}  // namespace
}  // namespace cuelock::fixtures
