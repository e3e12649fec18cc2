# A node wakes with cold caches, and each call into another shared object touches several more
# pages. The libraries that every wake-up uses are therefore linked statically.
set(Protobuf_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(rapidcheck REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
find_package(tomlplusplus REQUIRED)
block()
  set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
  pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
endblock()
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)  # Only the shared one has AVX dispatch.
