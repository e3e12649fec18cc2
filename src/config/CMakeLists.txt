cuelock_add_component(config
  DEPENDS cuelock_media $<TARGET_NAME_IF_EXISTS:cuelock_storage> PkgConfig::sodium tomlplusplus::tomlplusplus)
