cuelock_add_component(cli DEPENDS
  # Cluster setup
  cuelock_config
  cuelock_daemon
  cuelock_deploy
  cuelock_runtime
  # Operation
  cuelock_client
  cuelock_staging

  # Audit
  cuelock_report
  cuelock_verify

  # Rehearsal
  cuelock_rehearsal

  # Libraries
  CLI11::CLI11)

add_executable(cuelock main.cpp)
target_link_libraries(cuelock PRIVATE cuelock_cli)
target_compile_definitions(cuelock PRIVATE CUELOCK_VERSION="${PROJECT_VERSION}")
# Every file compiles all of CLI11, and none is on a critical path.
target_compile_options(cuelock_cli PUBLIC -O1)
