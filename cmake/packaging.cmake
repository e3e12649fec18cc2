install(TARGETS cuelock RUNTIME DESTINATION bin)
install(PROGRAMS packaging/cuelock-trial DESTINATION bin)
install(DIRECTORY docs/ DESTINATION share/doc/cuelock)
install(FILES CHANGELOG.md LICENSE DESTINATION share/doc/cuelock)
install(DIRECTORY examples DESTINATION share/doc/cuelock)
install(FILES packaging/cuelock@.service DESTINATION lib/systemd/system)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 40-cuelock.conf)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME cuelock.conf)

set(manual_path ${PROJECT_BINARY_DIR}/cuelock.1)
install(CODE "execute_process(
  COMMAND \"${PROJECT_SOURCE_DIR}/packaging/generate_manual\" \"$<TARGET_FILE:cuelock>\"
  OUTPUT_FILE \"${manual_path}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${manual_path} DESTINATION share/man/man1)

# scripts/package puts the shared libraries in lib/cuelock. DT_RPATH, unlike DT_RUNPATH, also
# applies to the dependencies of those libraries.
set_target_properties(cuelock PROPERTIES
  INSTALL_RPATH "$ORIGIN/../lib/cuelock"
  BUILD_WITH_INSTALL_RPATH ON)
target_link_options(cuelock PRIVATE LINKER:--disable-new-dtags)
