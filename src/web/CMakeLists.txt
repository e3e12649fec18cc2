cuelock_add_component(web DEPENDS fmt::fmt)

set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_files CONFIGURE_DEPENDS
  ${web_directory}/*.css ${web_directory}/*.html ${web_directory}/*.js ${web_directory}/*.svg)
cuelock_embed_files(cuelock_web web_files.inc ${web_files})
