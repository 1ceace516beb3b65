# `Weight` was stored instead of `Cost (EUR)`

**Found by** an independent tester of the clients (a model).

**Symptom.** A triangle had the total 80 instead of 3, whereas `Cost (€)` beside `Weight` was refused.

**Cause.** The title is normalized to `costeur`, which matches no field, so the alias was the only match. Python had the same rule.

**Fix.** `cost` with a currency after a space or a bracket makes an alias ambiguous; a [later fix](bug-cost-title-rules-differ.md) gave files and Python one rule.
An identifier such as `cost_eur` stays an extra column, since programs that write it beside `weight` follow the documented alias.

**Tests.** `PlannerFilesTest.CostWithACurrencyMakesItsAliasAmbiguous` and `test_cost_with_a_currency_makes_its_alias_ambiguous`.

**Cost.** Such a table needs a column mapping, also if the weight is intended.

**Second fix.** The guess about `cost_eur` was wrong: `Weight` was still stored beside it, and beside `EUR cost` and `cost:Double`. An alias is now refused beside any
title with the word cost or price, also in the plural or in camel case. A search for the substring would also have refused `Costa` and `priced`. Both lists of
currencies are gone. `Cost centre` beside `weight` now needs `--columns cost=weight`. `test_cost_titles.py` compares files and Python.

**Third fix.** `Weight` was still stored beside `costeur`, `Kosten` and any title in another language, so no list of words converges. The values decide instead: `weight` is
refused beside another column whose first value is an amount, such as `3`, `3,50 €` or `EUR 3`.

| Option | Result |
|---|---|
| More words | Rejected: each round had added some, and `Kosten` cannot be told from `capacity` by its letters |
| Refuse `weight` beside every column of numbers | Rejected: it refuses `source,target,weight,capacity`, which NetworkX writes, and in which that library defines the weight as the cost |
| **The same, except in NetworkX's graphs and under its exact titles** | Chosen. There only a title that contains `cost`, or has the word price, causes a refusal. So `source,target,weight,Kosten` still stores the weight |

The rule for titles stays, because it also covers `Cost €` beside `Price`, and costs that are no amounts yet, such as `ca. 3`. `from,to,weight,capacity` now needs
`--columns cost=weight`. The tests are `PlannerFilesTest.ColumnOfAmountsMakesWeightAmbiguous` and `test_files_and_python_refuse_weight_beside_the_same_values`.
