add_executable(log_benchmark main.cc services.cc storage_group.cc)
target_link_libraries(log_benchmark PRIVATE spantree_log spantree_net)
