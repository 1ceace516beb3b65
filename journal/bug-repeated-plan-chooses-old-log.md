# A repeated recovery plan found no checkpoint of a slot

| | |
|---|---|
| Found by | The simulator: `--old-disks`, seed 59308612 |
| Symptom | The second plan of a recovery was refused: "no survivor has an intact one for slots 2". |
| Cause | The first plan had been applied to one node of five. Three others were started without it, formed a majority of the former generation, acknowledged writes and replaced their checkpoints. They held all replicas of slot 2. The simulated operator then named the log of the one recovered node, because its generation was the newest. |
| Verdict | The refusal is right. That log ends before every checkpoint of the slot, and lacks the acknowledged writes. The simulator's choice was wrong, and the error named the wrong remedy: more survivors or a backup. |
| Fix | The simulator chooses the former generation's log if that has continued. The error names a node with a later checkpoint, and suggests another `--source-node`. |
| Second case | Seed 91008857: one node had applied two plans, and the others continued the generation before both. The simulator looked back only one generation, and now looks at all. |
| Test | `PartlyAppliedPlanTest.NewPlanContinuesAMajorityThatHasRunWithoutTheFirstPlan`, with one plan and with two |
| Cost | None |
