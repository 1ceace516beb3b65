# `import -` hung if its standard input was closed

**Found by** an independent tester of the clients (a model).

**Cause.** The program's first own descriptor got the number 0, and was read as the input. With standard error closed, a node likewise wrote its log lines into the
`lock` file of its data directory, and a command such as `export` exited with 1 after its work, because it could not print a message.

**Fix.** At its start the program occupies closed standard descriptors with `/dev/null`. Reading the input or writing a result then fails, and messages are discarded.

**Tests.** `test_import_of_a_closed_standard_input_fails`, `test_closed_standard_error_fails_no_command` and `test_no_file_of_a_node_takes_a_standard_descriptor`.

**Cost.** None.
