# The console hid costs, miscounted imports and ran unintended queries

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| At 390 px the costs of changes were cut off | Six columns in a scrolling box | A change takes two lines below 600 px |
| A tapped row's answer was out of view | The answer is above the nodes, and the changes are below them | The page scrolls to the answer |
| The site id `2o` got advice about the case of names | One message for every unknown site | Text that starts like a number gets the syntax of ids |
| A bulk import counted as "0 entered" | The changes of a bulk run are not retained, and were counted as none | The summary says that their number is unknown, and the chart gets no sample |
| A restore with a small `--base-version` was drawn as load | A restore was recognized by a rate above 100 million per second | The status has `origin_version`, and a sample across its change is dropped |
| Selecting text in a row ran its query | Every release of a pointer counted as a click | A drag, a double click and another button run none |

**Cost.** A mouse click on a row runs its query 300 ms later, since it may be the first half of a double click.

**Tests.** In `test_console.py`: `test_costs_and_the_answer_of_a_tapped_row_are_visible_on_a_phone`, `test_absent_link_or_site_is_reported_as_absent`,
`test_changes_are_listed_or_marked_as_omitted`, `test_restore_is_not_shown_as_an_update_rate` and `test_selecting_text_in_a_row_runs_no_query`.
