cuelock_add_component(config
  DEPENDS cuelock_media cuelock_showfile cuelock_storage PkgConfig::sodium)
set_target_properties(cuelock_config config_test PROPERTIES UNITY_BUILD ON)
