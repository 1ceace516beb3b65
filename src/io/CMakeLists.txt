spantree_add_library(io DEPENDS spantree_graph spantree_wire Boost::json Threads::Threads)
