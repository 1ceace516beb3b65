# `--cost` ignored `--decimal-separator`

**Found by** an independent tester of the clients (a model).

**Symptom.** `--cost 1.250 --decimal-separator comma` stored 1.25, although that option makes the same text 1250 in a file.

**Cause.** The option and the HTTP parameter were always parsed with a decimal point.

**Fix.** With a decimal comma, both accept `1,25` and refuse a point that could group thousands. Reading it as 1250 would silently change the costs of
a script that meant 1.25. An unambiguous `2.5` keeps its value.

**Test.** `test_constant_cost_follows_the_decimal_separator`. **Cost.** None.
