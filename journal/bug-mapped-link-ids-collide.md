# Links of two sources got one id

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | One source's link replaced the other's. With 400 million keys in two sources the probability was 1.7%. |
| Cause | Each source detected collisions only among its own keys, but all hashed into one range of 61 bits. |
| Fix | In format 2 of the state, 16 of those bits are a hash of the source's name, and a name with another source's range is refused. A state of format 1 keeps its mapping. So does a connector that is set up again while the cluster has its earlier links, which a sample of 10,000 keys reveals. |
| Not chosen | A number that the cluster assigns would change when a connector is removed and set up again, and its links would exist twice. |
| Test | `test_postgres_tables.py`: `test_link_keys_of_two_sources_get_different_ids`, `test_source_name_with_the_id_range_of_another_source_is_refused`; `test_postgres_upgrade.py` |
| Cost | About 2,300 of 400 million keys are hashed twice. A source of format 1 can still collide with others. Site keys must have the same ids in all sources, so they keep the shared range: two sources with 20 million different sites each have a colliding pair with a probability of 0.02%. |
