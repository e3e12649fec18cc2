#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>

#include "transfer/secure_stream.h"

namespace cuelock {

/// Makes the protocol thread trace for as long as one client's connection lasts, so that a client
/// that dies cannot leave tracing on. See MaintenanceVerb::kTrace.
class TraceExchange {
 public:
  enum class Command : std::uint8_t { kNone, kStart, kFinish };
  /// Owns a finished trace, so that the maintenance thread encodes and frees it.
  using TraceEncoder = std::function<std::string()>;

  /// For the protocol thread, which must answer kFinish with `deliver_trace`.
  [[nodiscard]] Command take_command() {
    return command_.load(std::memory_order_relaxed) == Command::kNone
               ? Command::kNone
               : command_.exchange(Command::kNone);
  }
  void deliver_trace(TraceEncoder encoder);

  /// `wake` must cause the protocol thread to call `take_command`. Throws std::system_error.
  void serve_client(SecureStream& stream, const std::function<void()>& wake);

 private:
  std::atomic<Command> command_ = Command::kNone;
  std::mutex client_mutex_;
  std::mutex result_mutex_;
  std::optional<std::promise<TraceEncoder>> result_;
};

}  // namespace cuelock
