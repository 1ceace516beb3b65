file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(spantree ${sources})
target_compile_definitions(spantree PRIVATE SPANTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(spantree PRIVATE
  spantree_backup
  spantree_bench
  spantree_client
  spantree_postgres
  spantree_server
)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(processor_check.cc PROPERTIES COMPILE_OPTIONS -march=x86-64)
endif()
