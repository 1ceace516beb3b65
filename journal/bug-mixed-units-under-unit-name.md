# Costs in mixed units were stored if the column's title was `unit_name`

**Found by** an independent tester (a model). Rows with `2,km` and `500,m` under `cost,unit_name` were imported with exit status 0.

**Cause.** The title may be that of an organizational unit, so the column had been [exempted](bug-input-rules-overreach.md) from the check.

**Fix.** Its values decide. Two different values from a list of common units and currencies are refused; any other value is taken for an organization.

That list had only 20 currencies, so a developer (a model) stored `EUR` beside `HUF`, and any two under `Währung`. It now has the codes of ISO 4217 and Unicode's currency signs,
and applies to common translations of the title too.

**Tests.** `ExtraColumnsTest.ValuesTellUnitsFromCounts` and `RefusesAnyTwoCurrencies`.

**Cost.** Organizations that are named `MM` and `FT` need `--ignore-extra-columns`.

**Later.** [One table of titles](extra-column-table.md) has replaced the rules for extra columns.
