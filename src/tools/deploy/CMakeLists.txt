cuelock_add_component(deploy
  DEPENDS cuelock_client cuelock_consensus cuelock_maintenance TEST_DEPENDS cuelock_http)
cuelock_embed_files(cuelock_deploy ansible_files.inc ${PROJECT_SOURCE_DIR}/packaging/playbook.yml)
