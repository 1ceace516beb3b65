# The console showed another cluster's, another site's or outdated values as current

**Found by** an independent tester (a model), in Chromium.

| Case | Cause | Fix |
|---|---|---|
| After the cluster was replaced, an old answer and old changes stayed | Only versions were compared. | The page reloads when `Spantree-Cluster-Id` changes, before it uses the response. |
| A name that ends with U+00A0 got another site's answer | `trim()` removes more than a name cannot contain. | Only spaces and tabs are removed. |
| The page stayed "healthy" behind the token dialog, and for 10.6 s at a paused node | Values became stale only when a request failed. | They become stale when a poll has waited for 2 s, for any reason. |
| A restore showed 127,410,083,274,200 updates per second | The rate is a difference of versions. | A restore starts only at version 0, which is no longer a baseline. The first second of a new cluster's writes has no sample. |
| Escape sent the token, and a refused token was kept | The token was stored at the dialog's `close`. | It is stored at `submit`, and removed when refused. |
| Scrolling by touch ran a row's query | The query ran at `pointerdown`. | It runs at `pointerup`, for the row that was pressed. |

**Tests.** Six in `tests/integration/test_console.py`, from `test_answers_of_a_replaced_cluster_are_cleared` on. **Cost.** None.
