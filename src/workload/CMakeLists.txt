spantree_add_library(workload DEPENDS spantree_format spantree_graph Threads::Threads)
