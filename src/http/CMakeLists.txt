spantree_add_library(http DEPENDS spantree_console spantree_format spantree_security Boost::url)
