spantree_add_library(security DEPENDS spantree_format OpenSSL::SSL)
