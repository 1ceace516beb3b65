# The objects of `spantree`, with the calls of some functions redirected to next_protocol.cc.
add_executable(spantree_next_release next_protocol.cc $<TARGET_OBJECTS:spantree>)
target_link_libraries(spantree_next_release PRIVATE $<TARGET_PROPERTY:spantree,LINK_LIBRARIES>)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS next_protocol.cc)
file(STRINGS next_protocol.cc definitions REGEX "^#define [A-Z_]+_SYMBOL ")
list(TRANSFORM definitions REPLACE ".*\"(.+)\"" "LINKER:--wrap=\\1")
target_link_options(spantree_next_release PRIVATE ${definitions})
