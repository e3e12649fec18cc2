#pragma once

#include "control/run_handlers.h"
#include "http/http_server.h"

namespace cuelock {

/// A hub with its HTTP server. Like a stalled process, it accepts connections but answers nothing
/// before start_thread.
struct TestServer : ControlHub {
  TestServer(const Rig& rig, NodeId node, const HttpServerOptions& http_options,
             ControlHubOptions hub_options = {.on_input = [] {}})
      : ControlHub(rig, node, std::move(hub_options)), http(*this, http_options) {}

  void start_thread() { thread.emplace(*this); }
  [[nodiscard]] std::uint16_t get_port() const { return http.get_port(); }

  HttpServer http;
  std::optional<ControlThread> thread;
};

}  // namespace cuelock
