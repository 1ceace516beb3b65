# An empty `site_ids` returned all sites

**Found by** an independent tester of the clients (a model).

**Cause.** `GET /v1/sites` took an empty list for an absent one. The only other list parameter, `nodes`, refuses both.

**Fix.** An empty list selects no site.

**Test.** `test_empty_site_id_list_selects_no_site`. **Cost.** None.
