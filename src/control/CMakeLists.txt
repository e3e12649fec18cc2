cuelock_add_component(control
  DEPENDS cuelock_config cuelock_model cuelock_system Boost::headers PkgConfig::sodium)
