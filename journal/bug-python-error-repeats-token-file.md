# Python's error for a missing token file repeated its value

| | |
|---|---|
| Found by | A model, as a lead that a test then confirmed |
| Symptom | A token that was passed as `token_file` appeared in the `FileNotFoundError`, and so in logs. |
| Cause | An `OSError` names its path. [The earlier fix](bug-errors-repeat-secrets.md) had covered only the commands' flag. |
| Fix | The error keeps its type and `errno`, and names the parameter instead of the path. |
| Test | `test_python_omits_the_value_of_a_missing_token_file` |
| Cost | A mistyped path is not shown either. |
