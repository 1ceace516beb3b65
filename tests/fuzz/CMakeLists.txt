spantree_add_library(fuzz_targets DEPENDS
  spantree_backup spantree_cluster spantree_net spantree_postgres spantree_sim_runtime GTest::gtest)
spantree_add_test(fuzz DEPENDS spantree_fuzz_targets)

# Every build compiles the driver, so that clang-tidy has its command. Only Clang can link it.
add_library(fuzz_driver OBJECT main.cc)
target_link_libraries(fuzz_driver PUBLIC spantree_fuzz_targets)
if(SPANTREE_FUZZ)
  add_executable(spantree_fuzz)
  target_link_libraries(spantree_fuzz PRIVATE fuzz_driver)
  target_link_options(spantree_fuzz PRIVATE -fsanitize=fuzzer)
endif()
