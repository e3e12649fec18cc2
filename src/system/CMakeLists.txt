cuelock_add_component(system DEPENDS cuelock_base Threads::Threads)
set_target_properties(system_test PROPERTIES UNITY_BUILD ON)
