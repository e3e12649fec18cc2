cuelock_add_component(rehearsal DEPENDS cuelock_client cuelock_daemon cuelock_verify)
set_target_properties(cuelock_rehearsal PROPERTIES UNITY_BUILD ON)
# It takes the benchmarks' timestamps, so its code generation must not depend on other files.
set_source_files_properties(load/console.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
