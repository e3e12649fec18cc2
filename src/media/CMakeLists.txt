cuelock_add_component(media DEPENDS cuelock_model cuelock_system PkgConfig::sodium spdlog::spdlog)
