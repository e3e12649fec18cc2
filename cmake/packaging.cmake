install(TARGETS cuelock RUNTIME DESTINATION bin)
install(DIRECTORY docs/ DESTINATION share/doc/cuelock)
install(FILES LICENSE DESTINATION share/doc/cuelock)

# scripts/package puts the shared libraries in lib/cuelock. DT_RPATH, unlike DT_RUNPATH, also
# applies to the dependencies of those libraries.
set_target_properties(cuelock PROPERTIES
  INSTALL_RPATH "$ORIGIN/../lib/cuelock"
  BUILD_WITH_INSTALL_RPATH ON)
target_link_options(cuelock PRIVATE LINKER:--disable-new-dtags)
