spantree_add_test(net DEPENDS spantree_net)
target_sources(net_test PRIVATE segment_count.cc)
