spantree_add_library(client DEPENDS spantree_format spantree_security Boost::url)

# Beast 1.81 has a wrong assertion, which a valid chunked response can trigger
# (journal/library-assumptions-network.md). Only this file instantiates the response parser.
set_source_files_properties(http_connection.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
