spantree_add_library(http DEPENDS spantree_format spantree_security Boost::url)
