#include "timecode/timecode_readers.h"

#include "adapter/read_watch.h"
#include "adapter/stream_reader.h"
#include "timecode/artnet_codec.h"
#include "timecode/capture_clock.h"
#include "timecode/ltc_decoder.h"
#include "timecode/mtc_decoder.h"

namespace cuelock {

class TimecodeReaders::Reader {
 public:
  Reader(AdapterContext& context, const TimecodeReaderConfig& config)
      : context_(context), config_(config) {
    switch (config.protocol) {
      case TimecodeProtocol::kArtNet:
        context.listen_for_datagrams(config.endpoint,
                                     std::bind_front(&Reader::handle_artnet, this));
        break;
      case TimecodeProtocol::kMtc:
        context.listen_for_midi(config.endpoint.path, std::bind_front(&Reader::handle_midi, this));
        break;
      case TimecodeProtocol::kLtc:
        audio_reader_.emplace(context.get_hub(), config.endpoint.path,
                              StreamReader::Content::kAudio,
                              std::bind_front(&Reader::make_ltc_consumer, this));
    }
  }

 private:
  void handle_artnet(const ReceivedBytes& datagram, const std::string& console) {
    // The frames of two generators would never be consistent, so one is followed until it is
    // silent.
    constexpr Duration kSenderTimeout = 200ms;
    const auto timecode = decode_artnet_timecode(datagram.bytes, config_.stream_id);
    if (!timecode)
      return context_.report_ignored_input("Art-Net", console, timecode.error().message);
    if (!*timecode ||
        (datagram.sender.host != sender_ && datagram.arrival - sender_time_ < kSenderTimeout))
      return;
    sender_ = datagram.sender.host;
    sender_time_ = datagram.arrival;
    submit_frame(**timecode, datagram.arrival);
  }

  void handle_midi(const MidiMessage& message, Arrival arrival) {
    if (arrival.uncertainty > Duration()) return handle_midi_backlog(message, arrival.latest);
    for (const auto& [timecode, start, rolling] :
         mtc_decoder_.decode_message(message, arrival.latest))
      submit_frame(timecode, start, rolling);
  }

  /// Quarter frames without a time are useless. A full frame that none follows is still valid.
  void handle_midi_backlog(const MidiMessage& message, LocalTime arrival) {
    if (message.front() == kQuarterFrame) {
      backlog_stop_.reset();
      return;
    }
    for (const auto& frame : mtc_decoder_.decode_message(message, arrival)) {
      backlog_stop_ = frame;
      post_control_task(context_.get_hub(), [this] {
        if (const auto stop = std::exchange(backlog_stop_, {}))
          submit_frame(stop->timecode, stop->start, stop->rolling);
      });
    }
  }

  StreamReader::Consumer make_ltc_consumer(StreamReader& stream, bool is_regular_file) {
    return [this, &stream, is_regular_file, decoder = std::make_shared<LtcDecoder>(config_.audio),
            clock = CaptureClock(), first_arrival = kDistantFuture](
               std::string_view bytes, Arrival arrival) mutable -> Result<> {
      const auto frames = decoder->decode_bytes(bytes);
      if (!frames) return tl::unexpected(frames.error());
      // A file starts to play when it is first read. None of the sleeps below delays a live stream.
      first_arrival = std::min(first_arrival, arrival.latest);
      const auto origin = is_regular_file
                              ? first_arrival
                              : clock.observe_read(decoder->get_position(), arrival.latest);
      if (!origin) return {};
      for (const auto& frame : *frames) {
        const auto start = *origin + frame.start;
        stream.sleep_until(start);
        stream.run_on_control_thread([this, frame, start] { submit_frame(frame.timecode, start); });
      }
      stream.sleep_until(*origin + decoder->get_position());
      return {};
    };
  }

  void submit_frame(Timecode timecode, LocalTime start, bool rolling = true) {
    context_.get_hub().submit_timecode({config_.source, config_.rank, timecode, rolling}, start);
  }

  AdapterContext& context_;
  const TimecodeReaderConfig& config_;
  MtcDecoder mtc_decoder_;
  std::optional<MtcFrame> backlog_stop_;
  /// Of the last Art-Net frame.
  Ipv4Address sender_;
  LocalTime sender_time_ = kDistantPast;
  std::optional<StreamReader> audio_reader_;
};

TimecodeReaders::TimecodeReaders(AdapterContext& context) {
  for (const auto& config : context.get_config().timecode_readers) {
    if (config.endpoint.voter == context.get_hub().get_node())
      readers_.emplace_back(context, config);
  }
}

TimecodeReaders::~TimecodeReaders() = default;

}  // namespace cuelock
