cuelock_add_component(config
  DEPENDS cuelock_media cuelock_storage PkgConfig::sodium tomlplusplus::tomlplusplus)
