# Python applied the rules of tables to a program's own values

| | |
|---|---|
| Found by | An independent tester (a model) of [the previous fix](bug-python-rules-depend-on-container.md) |
| Symptom | Programs that follow the docs of 0.2.0 were refused: `Put` objects with the costs `"950"` and `"1.251"`, a graph with the nodes `"01067"` and `"10115"`, and `"7"` beside a new name. With `"7"` beside a stored name, a local what-if raised `WriteError` without the log's majority, and one `Put` took about 220 ms instead of 5 ms with 200,000 names (the tester's figures). |
| Cause | Every row except a `Link` reached `TextCheck`, so a value's meaning depended on its batch. To learn whether a suspect name is stored, each call fetched all names from the log. |
| Fix | Only the rows of tables reach `TextCheck`: DataFrames, pandas' named tuples, mappings and lists. It looks up only the suspect names, 256 at a time, with local `path_max` queries, which refuse a name that is not stored. A failed lookup of a what-if is no `WriteError`. |
| Rejected | `GET /v1/sites?site_ids=` needs a name's XXH3 hash, which Python's standard library lacks. `POST /v1/sites/add?dry_run=true` needs write access. |
| Limits | Plain tuples cannot be told from a program's own, so `itertuples(name=None)` is not checked. Dictionaries cannot be told from a reader's, so those of a program still are. A name that the node does not know needs the majority, as in any local read. |
| Test | `test_python_typed_values.py`. `test_python_table_texts.py` no longer expects the refusal of tuples, edges and updates. |
| Cost | One small request for a table with suspect names, and up to 256 more to find the name for an error. With 200,000 names, a write of one row takes 7 to 13 ms as a `Put` or a dictionary, and 10 to 16 ms with an integer id (two medians of 11, on a loaded machine). |
