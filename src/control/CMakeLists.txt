cuelock_add_component(control DEPENDS
  cuelock_config cuelock_showfile cuelock_system cuelock_web cuelock_wire
  Boost::headers OpenSSL::SSL PkgConfig::sodium simdjson::simdjson)
cuelock_embed_files(cuelock_control openapi.inc ${PROJECT_SOURCE_DIR}/docs/openapi.json)
