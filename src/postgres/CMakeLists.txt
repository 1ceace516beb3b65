spantree_add_library(postgres DEPENDS spantree_client)

# Only the header is used: libpq.cc loads the library at run time.
find_path(LIBPQ_INCLUDE_DIRECTORY libpq-fe.h PATH_SUFFIXES postgresql REQUIRED)
target_include_directories(spantree_postgres SYSTEM PUBLIC ${LIBPQ_INCLUDE_DIRECTORY})
