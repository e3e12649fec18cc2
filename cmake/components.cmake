add_custom_target(unit_tests)

# The components that start threads. The tsan preset runs only their tests.
set(threaded_components system media runtime transfer control http maintenance daemon client)
add_custom_target(threaded_tests)

function(cuelock_add_test_shards component shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    set(test ${component})
    if(shard_count GREATER 1)
      string(APPEND test _${index})
    endif()
    add_test(NAME ${test}
      COMMAND ${PROJECT_SOURCE_DIR}/tests/system/harness/watchdog.py $<TARGET_FILE:${component}_test>)
    # CTest starts the tests with the highest COST first.
    set_tests_properties(${test} PROPERTIES COST ${shard_count}
      ENVIRONMENT "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
    if(component IN_LIST threaded_components)
      set_tests_properties(${test} PROPERTIES LABELS threaded)
    endif()
  endforeach()
endfunction()

# Defines the library cuelock_<name> from the sources under the current directory, and the test
# program <name>_test from tests/unit/<name>/. CTest runs it as TEST_SHARDS processes, by default 1.
function(cuelock_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "TEST_SHARDS" "DEPENDS;TEST_DEPENDS")
  if(NOT argument_TEST_SHARDS)
    set(argument_TEST_SHARDS 1)
  endif()
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(cuelock_${name} STATIC ${sources})
  target_include_directories(cuelock_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
  target_link_libraries(cuelock_${name} PUBLIC ${argument_DEPENDS})

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(test_sources)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
    target_link_libraries(${name}_test PRIVATE
      cuelock_${name} ${argument_TEST_DEPENDS} GTest::gmock GTest::gtest_main rapidcheck)
    cuelock_add_test_shards(${name} ${argument_TEST_SHARDS})
    add_dependencies(unit_tests ${name}_test)
    if(name IN_LIST threaded_components)
      add_dependencies(threaded_tests ${name}_test)
    endif()
  endif()
endfunction()

# Writes the text files in ARGN to <header>, which the sources of <target> can include, as a list of
# {"file name", "content"} initializers. A change of a file repeats the configure step.
function(cuelock_embed_files target header)
  foreach(path IN LISTS ARGN)
    file(READ ${path} content)
    cmake_path(GET path FILENAME name)
    string(APPEND initializers "{\"${name}\", R\"embedded(${content})embedded\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT embedded/${header} CONTENT "@initializers@" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
endfunction()
