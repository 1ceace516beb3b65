spantree_add_library(raft DEPENDS spantree_io)
