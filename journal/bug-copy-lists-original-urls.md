# A copied local cluster listed the URLs of the original

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A copy of a `cluster up` directory, started on another base port, had the original's URLs in `/v1/endpoints` until about 0.2 s after `ready`.
Both have the same cluster id, so a client that discovers nodes could have written to the original.

**Cause.** The URLs come from the cluster map. Each node corrects only its own, and only once there is a leader. The Python client ignores the list
while `own_endpoint` is outdated, but not if only the other URLs are.

**Fix.** `cluster up` reads the stored maps, and passes each outdated URL with its successor as `--replace-url`. The nodes apply that to `/v1/endpoints`
and to the node list from their first answer on. Delaying `ready` instead would not protect a client that is already retrying.

**Test.** `test_copy_on_another_base_port_never_lists_the_original_urls` checks each node's first answer. **Cost.** One more flag.

**A regression of that fix.** An independent tester of placement (a model) let a new node join on a former port, and it was listed under another node's URL. A replacement now
ends once the list has its new URL (`test_url_replacement_spares_the_next_owner_of_a_former_url`).
