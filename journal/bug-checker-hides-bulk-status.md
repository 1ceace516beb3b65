# The history checker could not see a wrong 200 for a bulk request

**Found by** a review of the changed tests (a model).

**Cause.** The recorder stored a 202 as 200, and the checks exempted every bulk request from visibility. No client sent `bulk=true` any more.

**Fix.** The record keeps the status. Only a 202 is exempt, and only `bulk=stage` and `bulk=stage_last` may get it. The bulk writer also ends runs
with `bulk=true` and `bulk=last`, and reads at once.

**Tests.** `test_bulk_request_with_status_200_must_be_visible`, `test_only_a_staged_request_may_get_status_202`. **Cost.** None.
