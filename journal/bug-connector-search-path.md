# The connector could run other roles' code

| | |
|---|---|
| Found by | An independent tester (a model), by reading the code. The test reproduces it with release 0.2.0. |
| Symptom | A function `public.unnest(bigint[])` ran with the connector's privileges, often those of a superuser. A role with the name of the connector's schema got the registry as its `--table`. |
| Cause | The sessions kept the role's `search_path`, and used any schema or tree table with the expected name. |
| Fix | The two names are resolved in the role's path, and everything else runs with `pg_catalog, pg_temp`. Views of users are disabled where the server can do that. A schema or tree table is refused unless its owner can act as the connector's role anyway. |
| Test | `test_postgres_privileges.py`: `test_functions_in_the_search_path_are_not_called`, `test_names_are_resolved_in_the_roles_search_path`, `test_objects_of_another_role_are_refused` |
| Cost | A trigger on the tree table must qualify its names. |
