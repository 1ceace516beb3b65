# `import -` hung if its standard input was closed

**Found by** an independent tester of the clients (a model).

**Cause.** The program's first own descriptor got the number 0, and was read as the input. A closed output would likewise have sent messages into a file or a socket.

**Fix.** At its start the program occupies closed standard descriptors with ones whose use fails.

**Test.** `test_import_of_a_closed_standard_input_fails`. **Cost.** None.
