cuelock_add_component(control
  DEPENDS cuelock_model cuelock_system Boost::headers PkgConfig::sodium)
