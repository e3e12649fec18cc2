cuelock_add_component(timecode DEPENDS cuelock_adapter PkgConfig::ltc)
set_target_properties(timecode_test PROPERTIES UNITY_BUILD ON)
