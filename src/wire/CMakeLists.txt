add_library(cuelock_schema STATIC cuelock.proto)
protobuf_generate(TARGET cuelock_schema)
target_include_directories(cuelock_schema SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(cuelock_schema PUBLIC protobuf::libprotobuf-lite)

cuelock_add_component(wire DEPENDS cuelock_model PkgConfig::sodium)
target_link_libraries(cuelock_wire PRIVATE cuelock_schema Boost::headers)
