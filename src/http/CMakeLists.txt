cuelock_add_component(http DEPENDS cuelock_control cuelock_web OpenSSL::SSL)
cuelock_embed_files(cuelock_http openapi.inc ${PROJECT_SOURCE_DIR}/docs/openapi.json)
