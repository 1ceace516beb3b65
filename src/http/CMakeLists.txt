spantree_add_library(
  http DEPENDS spantree_cluster spantree_console spantree_format spantree_security Boost::url)
