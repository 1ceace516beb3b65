# A deposed leader stored the delta of its successor's updates

| | |
|---|---|
| Found by | An independent tester (a model), from a lead of another one who had read the code |
| Symptom | A leader was suspended with uncommitted writes, its successor committed other writes with the same versions, and the other members lost power. After the leader had resumed and restarted, the log refused every recovery election, or all nodes were superseded. `spantree recover` from its log gave a wrong tree with a healthy status. |
| Cause | `Sequencer::CommitDelta` compared only the epoch number and the version range with the *uncommitted* end of its log. At the next start `FindProvenCommitIndex` took the delta for proof that the leader's own writes were committed, and the witnesses kept the highest index, whatever its term. |
| Fix | The leader holds a delta until it has committed the delta's version, its base epoch and an entry of its own term. The header stores that commit index, which is now the evidence. [log.md](../docs/log.md#deltas) has the rules for the unbound deltas of 0.2.0. |
| Tests | `DeltaBindingTest`, `FalseCommitTest`, `UnboundDeltaTest`, `test_delta_model.py`, `spantree_simulate --deposed-leaders` with the mutation `unbound_delta`, and `test_deposed_leader.py`, in which the real 0.2.0 stores such a delta |
| Cost | A delta that reaches a new leader waits for that leader's first commit, one round of replication. No message or file changes its form: 0.2.0 ignores the header field. A recovery from a log of 0.2.0 after the loss of a majority recomputes the forest, unless a survivor has seen the last delta committed. |

## Options

- **The proposal names the position of its last update.** Forest replicas do not know positions, and coordinators of 0.2.0 would send none. The leader's own commit index needs nothing from the sender.
- **A checksum of the covered updates** misses the second input. The model shows that a delta can also follow an uncommitted delta of a competing coordinator (`AWAITS_BASE_COMMIT=0`), with equal updates.
- **Refusing instead of holding** would add the coordinator's retry delay to every failover.
- **Ignoring every unbound delta at a start** would not restart a cluster whose witnesses already have the false position, and would lose the only evidence of the releases without witnesses.
  Ordering a timeline's positions by term first does both: a false claim always has an earlier term than the commit that contradicts it.
  A true commit can have an earlier term and a higher index than an *uncommitted* entry (figure 8 of the Raft paper). But a witness gets its position from a leader's stamp or a bound delta, and both name an entry of that leader's term.
- **Cutting or rewriting the log in a recovery** would lose the writes that follow a valid delta, or need an atomic rewrite of the log's end. Truncating the epochs uses the existing rebuild of the forest, and keeps every update.

## The models

`deltas.pml` finds `delta_matches_log` without either half of the leader's check, and `log_can_restart` with the order of 0.2.0. Its first version missed the latter: with one version per entry, the deposed log cannot be longer than its successor's at equal versions.
With all rules, 3 terms and 5 entries per log, it has no violation in 14.1 million states.

The simulator had a fault that deposes a paused leader, but it kept that leader isolated until the network healed, and the successor then answered first. The new fault lets only the deposed leader answer the coordinators.
Without the fix, its first version failed 1 seed of 300, because the successor usually committed further epochs. With those deltas dropped, 9 of 200 fail.
They fail on the check that a leader's delta covers no uncommitted entry. Without that check, none of the 200 went on to stop the cluster.

The header field that holds the commit index looked unused, but release 5f70cec stored a time in it. The tests of its archives showed that after the first commit of this fix. Only a value below the delta's own index counts now.

## Other comparisons of numbers

| Place | Result |
|---|---|
| Tour resets and the deltas of bulk runs | They pass the same check. |
| Slot checkpoints in a recovery | The plan continued any checkpoint up to the last delta's version. After an unconfirmed unbound delta, it now stops at the previous one. |
| Entry samples in a recovery | A deposed leader's uncommitted entries below the source's last index counted as "different committed entries". Only entries up to the base of the shared timeline are compared now. |
| Truncation, commit records, source replays, restores, `CommittedWrite` | By reading, each uses the committed state, or waits for a later commit. |

## What remains

If 0.2.0 has stored two foreign deltas in a row, the recovered tree is right, but the plan's certain version includes the first one's. A client that has read those from the successor then gets no error. The versions of the last foreign delta [are listed as lost](bug-foreign-delta-versions-not-lost.md).
