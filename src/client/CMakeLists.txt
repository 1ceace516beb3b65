spantree_add_library(client DEPENDS spantree_format spantree_security Boost::url)

# g++ 12 falsely reports the frames of Asio coroutines, as in src/http.
target_compile_options(spantree_client PRIVATE -Wno-mismatched-new-delete)

# Beast 1.81 has a wrong assertion, which a valid chunked response can trigger
# (journal/library-assumptions-network.md). Only this file instantiates the response parser.
set_source_files_properties(http_connection.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
