# The web console at scale

**Tree changes.** At 100,000 changes/s a full watch is about 11 MB/s of JSON (calculated), for a table of 18 rows.
A counter of `/v1/status` would give the rate but no links, and sampling in the browser would still make the node
format everything. So the watch got `max_links`: exact counts and a few links per epoch. It takes the lowest ids and
not the first entries, because a repriced link that appears only in `removed` would be displayed as removed.

With `tree-hits` at 105,000 changes/s, the page's main thread was busy for 4.6% of 20 s and its heap was 1.4 MB
(Chromium's `Performance.getMetrics`). At 4,000 changes/s in 68 epochs per second it was 8.7%: the work follows
the epochs, not the changes.

A permanent watch per tab used all six connections that a browser opens to one node, and closing it in hidden tabs
lost their changes. The page now reads the version once a second, watches from its previous version up to that one,
and closes the connection. The rate is sampled after each such catch-up, so a replay does not distort it: at 96,852
changes/s by `bench`, the page showed 94,677 to 98,711.

**Nodes.** A table of 1,000 rows hides the three that matter. The table has nine rows, the least healthy first, and a
grid shows all nodes. The list of services is read less often as it grows, since the log leader builds it.

**Found in screenshots.** Axis labels inside the plot covered the line, and moved outside it. Changes were grouped
by kind, so the table often began with only removals; they are now sorted by id. 20-digit ids were truncated. Wrapping
them in half of the page doubled every row, so the table got five eighths.

**Tools.** Debian's ESLint 6.4 both lints and formats, so the build needs no npm. It cannot parse `?.` and `??`,
which the code therefore avoids.
