spantree_add_library(client DEPENDS spantree_format spantree_security Boost::url)
