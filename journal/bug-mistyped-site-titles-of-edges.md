# Python stored the nodes of edges whose site titles were mistyped

**Found by** an independent tester of the file fixes (a model).

**Symptom.** With `columns={"site_a": "Start", "site_b": "End"}`, an edge with the attributes `start` and `end` was stored between its nodes.

**Cause.** Titles that no edge has were always taken for the columns of the source table of the graph.

**Fix.** They are ignored only if they differ and every attribute is the value of another field, so that none can be a site.

**Test.** `test_mistyped_site_titles_of_edges_are_refused`.

**Cost.** For a graph with extra attributes, the site titles of its source table must be omitted from `columns`.
