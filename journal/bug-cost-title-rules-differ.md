# Files and Python recognized different currencies in a cost title

**Found by** an independent tester of the file fixes (a model).

**Symptom.** Python stored `weight` beside `cost (eur)` and refused it beside `COST CTR`. Files stored it beside `COST IN EUR` and refused it beside
`cost all`. Both stored `cost %` beside `Cost (EUR)`.

**Cause.** Python took any three capitals for a currency. Files accepted any lowercase code but only a lowercase `in`. Neither applied the rule to a
title with a symbol.

**Fix.** Both use the same codes, signs, words and separators, beside every title that ranks as an alias. `cost_eur`, `EUR cost` and `Cost (EUR/m)`
stay extra columns, since they can be unrelated to an intended `weight`; this is a known issue.

**Test.** `test_files_and_python_refuse_the_same_cost_titles`.

**Cost.** More tables need a column mapping. Python has a copy of the currency codes.

**Replaced.** Both sides now look only for [the word cost or price](bug-weight-beside-cost-with-currency.md), and have no list of currencies.
