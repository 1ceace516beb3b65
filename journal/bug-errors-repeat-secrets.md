# Error messages repeated tokens and passwords

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | `--token=X`, `--password=X`, `--dsn=URI`, a token passed to `--token-file` and an endpoint with `user:password@` were printed in the error, and so reached the logs of jobs. |
| Cause | CLI11 lists unexpected arguments in full, and the other errors quote their input. With `--token X`, CLI11 also takes X for a positional argument, whose validator quoted it before the unknown option was reported. |
| Fix | Unknown options replace every other usage error, and only their names are printed. Other unexpected arguments lose what follows `=` or `:`, and are hidden if they are as long as a token. The errors of `--token-file` and of an endpoint with credentials omit the value. The password of any URL among the arguments is removed from the final error, even if the quote is truncated. The Python client omits it from an invalid endpoint. |
| Test | `tests/integration/test_secret_arguments.py` |
| Cost | The error for a missing token file does not name the path. A secret that is passed in place of an expected value, such as a link id, is still quoted. |
