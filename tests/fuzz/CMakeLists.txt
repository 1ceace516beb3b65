spantree_add_library(fuzz_targets DEPENDS
  spantree_backup spantree_cluster spantree_net spantree_sim_runtime GTest::gtest)
spantree_add_test(fuzz DEPENDS spantree_fuzz_targets)

if(SPANTREE_FUZZ)
  add_executable(spantree_fuzz main.cc)
  target_link_libraries(spantree_fuzz PRIVATE spantree_fuzz_targets)
  target_link_options(spantree_fuzz PRIVATE -fsanitize=fuzzer)
endif()
