cuelock_add_component(config
  DEPENDS cuelock_media cuelock_parsing cuelock_storage PkgConfig::sodium)
