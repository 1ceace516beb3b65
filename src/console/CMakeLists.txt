# Each file in assets/ becomes an initializer with a raw string literal.
file(GLOB assets CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${assets})
foreach(asset IN LISTS assets)
  cmake_path(GET asset FILENAME name)
  file(READ ${asset} text)
  string(APPEND initializers "{\"${name}\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT assets.inc CONTENT "@initializers@" @ONLY)

spantree_add_library(console)
target_include_directories(spantree_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
