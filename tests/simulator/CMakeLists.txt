spantree_add_library(simulator DEPENDS spantree_cluster spantree_sim_runtime)
spantree_add_test(simulator DEPENDS spantree_simulator)

add_executable(spantree_simulate main.cc)
target_link_libraries(spantree_simulate PRIVATE spantree_simulator)
add_dependencies(test_executables spantree_simulate)
add_test(NAME simulator_seeds COMMAND spantree_simulate --seed-count 300 --jobs 2)
add_test(NAME simulator_bulk_seeds COMMAND spantree_simulate --bulk --seed-count 100 --jobs 2)
add_test(NAME simulator_resize_seeds COMMAND spantree_simulate --resize --seed-count 60 --jobs 2)
