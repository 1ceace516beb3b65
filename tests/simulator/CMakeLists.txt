spantree_add_library(simulator DEPENDS spantree_cluster spantree_recovery spantree_sim_runtime)
spantree_add_test(simulator DEPENDS spantree_simulator)

add_executable(spantree_simulate main.cc)
target_link_libraries(spantree_simulate PRIVATE spantree_simulator)
add_dependencies(test_executables spantree_simulate)

# Runs the seeds 1 to seed_count in ranges of 10, which ctest runs in parallel.
function(spantree_add_seed_tests name seed_count)
  foreach(first_seed RANGE 1 ${seed_count} 10)
    add_test(NAME ${name}/${first_seed}
             COMMAND spantree_simulate ${ARGN} --first-seed ${first_seed} --seed-count 10 --jobs 2)
  endforeach()
endfunction()
spantree_add_seed_tests(simulator_seeds 300)
spantree_add_seed_tests(simulator_bulk_seeds 100 --bulk)
spantree_add_seed_tests(simulator_resize_seeds 60 --resize)
spantree_add_seed_tests(simulator_bulk_resize_seeds 30 --resize --bulk)
spantree_add_seed_tests(simulator_deposed_leader_seeds 60 --deposed-leaders)
spantree_add_seed_tests(simulator_old_disk_seeds 60 --old-disks)
spantree_add_seed_tests(simulator_liveness_seeds 60 --liveness)
spantree_add_seed_tests(simulator_repair_seeds 30 --liveness --repairs)
