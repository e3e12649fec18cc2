#include "maintenance/trace_exchange.h"

#include "maintenance/messages.h"

namespace cuelock {
namespace {

/// The protocol thread may have ended its loop.
constexpr Duration kTraceDeliveryTimeout = 2s;

}  // namespace

void TraceExchange::deliver_trace(TraceEncoder encoder) {
  const std::scoped_lock lock(result_mutex_);
  if (auto result = std::exchange(result_, std::nullopt)) result->set_value(std::move(encoder));
}

void TraceExchange::serve_client(SecureStream& stream, const std::function<void()>& wake) {
  const std::unique_lock client_lock(client_mutex_, std::try_to_lock);
  stream.send_message(encode_maintenance_message(client_lock.owns_lock()));
  if (!client_lock.owns_lock()) return;
  const auto send_command = [&](Command command) {
    command_ = command;
    wake();
  };
  std::unique_lock result_lock(result_mutex_);
  auto result = result_.emplace().get_future();
  result_lock.unlock();

  send_command(Command::kStart);
  std::exception_ptr error;
  try {
    while (stream.receive_message(kMaxMaintenanceRequestBytes).empty()) {
    }
  } catch (const std::system_error&) {
    error = std::current_exception();
  }
  send_command(Command::kFinish);
  if (result.wait_for(kTraceDeliveryTimeout) != std::future_status::ready) return;
  if (error) std::rethrow_exception(error);

  const std::string trace = result.get()();
  for (std::size_t offset = 0; offset < trace.size(); offset += kMaxMaintenanceReplyBytes)
    stream.send_message(std::string_view(trace).substr(offset, kMaxMaintenanceReplyBytes));
  stream.send_message({});
}

}  // namespace cuelock
