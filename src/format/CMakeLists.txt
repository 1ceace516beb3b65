spantree_add_library(format DEPENDS spantree_io Boost::json ZLIB::ZLIB ${UTF8PROC_LIBRARY})
