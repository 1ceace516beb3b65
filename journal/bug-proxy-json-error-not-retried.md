# The commands took a proxy's JSON error for a node's

**Found by** an independent tester of the clients (a model).

**Symptom.** A gateway answered 504 with `{"error": {"code": "GatewayTimeout", ...}}`. `spantree total` failed at once with `internal`.

**Cause.** `ConvertToError` preferred any body of that shape to the status, and an unknown code became `INTERNAL`, which is final.

**Fix.** The body counts only if its code fits the status. Otherwise the status decides, so 408 and 5xx mean an unknown outcome.
A first version also retried a node's own 500, which made an existing test wait for 60 s; that error is final again.

**Test.** `test_json_error_of_a_proxy_is_classified_by_its_status`.

**Cost.** None.
