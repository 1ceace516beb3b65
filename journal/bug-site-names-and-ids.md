# Each interface had its own rule for a site's name or id

**Found by** independent testers of files and of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| `POST /v1/updates` stored the name `01067` as site 1067 | Without `names`, the body was read as with `--no-site-names` | It is refused; only an explicit `names=false` drops the zero of a CSV site |
| A query for the unknown name `01067` was answered for site 1067 | `ResolveSite` fell back to `ParseUnsigned` | No fallback. The JSON number `12.0` is converted by the JSON parser, so the string `"12.0"` stays a name |
| `export --sites` missed `01067`, gave the name `1` the position of the id 1, and lost a `site_id` that was another row's `name` | `GeoJsonWriter` had its own rules, and one map for both columns | Both columns are resolved like an import's sites. A site that two rows claim is an error when a link uses it |
| The JSON value `false` was stored as the name `false` | Booleans were passed on as text | No field takes one, so the parser refuses them |
| `--literal-names` split `Forlì` in two | The flag also skipped NFC | It skips only the checks for suspect names |
| `import` refused an export whose first link had a numeric site | Only the first link could show names | A stored name shows them too, and an export marks its first name |

**The rule.** Decimal digits without a leading zero are an id, and any other text is a name. An interface may refuse a name, but never reads
it as an id. CSV's formatted ids are the exception: they are read only in an input that has shown no name, and never if that text is a stored name.

**Marking an export.** Stored names do not help in another cluster.

| Option | Verdict |
|---|---|
| Another header, or a comment line | Breaks programs that read exports, and must be chosen before the first row is known |
| Quotes around every name | Changes every export with names for `cut` and `awk` |
| Any quoted site is a name | Spreadsheets quote damage that contains a comma |
| Quotes mark a name as literal | Many programs quote `NA` too. So a suspect name still needs `--literal-names` in a cluster that lacks it |
| **Both sites of one row in quotes, under the exact header, beside an unquoted link id** | Chosen. A CSV parser sees no difference |

**Tests.** `SiteRuleTest`, and `test_input_integrity.py` for HTTP and the commands.

**Cost.** Zero-padded site ids need `names=false` in a CSV body and `--no-site-names` for a sites file, and are refused in JSON and in queries.
A CSV body with formatted ids is parsed twice, with one lookup of names. The time is not measured.
