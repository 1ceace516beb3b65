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

**A third fix was built and reverted** (a5ce220). `Weight` is still the cost beside `costeur`, `Kosten` and any title in another language, and no list of words
converges. That commit let the values decide: it refused `weight` beside another column whose first value is an amount, such as `3`, `3,50 €` or `EUR 3`.

| Option | Result |
|---|---|
| More words | Rejected: each round had added some, and `Kosten` cannot be told from `capacity` by its letters |
| Refuse `weight` beside every column of numbers | Refuses `source,target,weight,capacity`, which NetworkX writes |
| The same, except under NetworkX's exact titles | Built. It refused the ordinary `from,to,weight,capacity`, needed changes to three tests, and still accepted `source,target,weight,Kosten` |
| **Only the rule for titles** | Kept. `weight` is a documented name of the cost, and the import's summary names the ignored columns |
