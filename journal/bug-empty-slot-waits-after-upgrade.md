# An empty slot of 0.1.0 waits for its other replicas

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** At the first start after the upgrade, with two of an empty slot's three replicas down, the service was unavailable for about 60 s. d7e3101 serves.

**Probable cause,** from reading. An empty checkpoint of 0.1.0 does not name its slot, so it [may be another slot's](bug-foreign-slot-checkpoint.md), and is used only
after every source has refused a download.

**Open;** no fix has been tried. The wait stays, because it prevents a wrong tree. It has no test yet: that needs an archive of 0.1.0 with separate shard nodes.
