# Requests of 1,000,000 updates

A regional repricing of 400,000 links took four requests, and readers saw the half-repriced trees between them.

The limit of one request is now 1,000,000 updates. It stays one log entry and one epoch, so atomicity and exactly-once retries need no new mechanism. Timeouts grow with the
request, and its memory is admitted before it is stored. Clients still send batches of 100,000 unless the input is atomic, since later writes wait for a request's epoch.

An independent test killed and paused leaders, killed clients and restarted all nodes under such requests. Each applied once, and none was visible in part.
`bench/time_large_requests.py` times each interface, but no figures are recorded yet.
