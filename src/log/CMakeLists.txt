spantree_add_library(log DEPENDS spantree_io)
