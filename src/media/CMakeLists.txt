cuelock_add_component(media DEPENDS cuelock_model cuelock_parsing PkgConfig::sodium spdlog::spdlog)
set_target_properties(media_test PROPERTIES UNITY_BUILD ON)
