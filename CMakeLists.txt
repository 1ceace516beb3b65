cmake_minimum_required(VERSION 3.25)
project(spantree VERSION 0.3.0 LANGUAGES CXX)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# One target per directory. A target can use only the targets that it lists in DEPENDS, and
# theirs; tests/layout checks that for headers.
file(GLOB target_files CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/*/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(target_file IN LISTS target_files)
  cmake_path(GET target_file PARENT_PATH target_directory)
  add_subdirectory(${target_directory})
endforeach()

include(cmake/packaging.cmake)
