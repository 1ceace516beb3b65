# Size flags refused the sizes that `plan` prints

**Found by** an independent tester of the operator's tools (a model).

**Cause.** CLI11's size parser takes only integers, so `1.9 GiB` was refused. It also read `010GiB` as 8 GiB, and `GiB` as 1 GiB.

**Fix.** The number is decimal, may have a fraction if a unit follows, and is rounded up to whole bytes. CLI11 only converts the unit.

**Tests.** `test_size_is_a_decimal_number_with_a_unit` and `test_malformed_size_is_refused`. **Cost.** None.
