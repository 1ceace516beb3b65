spantree_add_library(rpc DEPENDS spantree_io)
