# Each function builds all .cc files of the calling directory.

# spantree_add_library(NAME [DEPENDS target...]) defines the library spantree_NAME.
function(spantree_add_library name)
  cmake_parse_arguments(ARG "" "" "DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|main)\\.cc$")
  add_library(spantree_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_directory)
  target_include_directories(spantree_${name} PUBLIC ${include_directory})
  target_link_libraries(spantree_${name} PUBLIC ${ARG_DEPENDS})
endfunction()

# Everything that ctest runs.
add_custom_target(test_executables)

# spantree_add_test(NAME [DEPENDS target...]) builds *_test.cc into the executable NAME_test.
function(spantree_add_test name)
  cmake_parse_arguments(ARG "" "" "DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  add_dependencies(test_executables ${name}_test)
  include(GoogleTest)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
endfunction()
