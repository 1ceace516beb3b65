spantree_add_library(
  http DEPENDS spantree_cluster spantree_console spantree_format spantree_security Boost::url)

# With sanitizers, g++ 12 inlines the operator new of an Asio coroutine frame but not its operator
# delete, and reports them as mismatched.
target_compile_options(spantree_http PRIVATE -Wno-mismatched-new-delete)

# Beast 1.81 has a wrong assertion, which a valid chunked request can trigger
# (journal/library-assumptions-network.md). Only this file instantiates the request parser.
set_source_files_properties(connection.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
