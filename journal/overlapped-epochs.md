# Overlapped epochs

**Result: removed.** Commits 96b02cf3, ec5f01f3, 917b487a, 538bd906, 6b1dd874 and d66df2f8 have the code and its tests, and 7f65c330 a benchmark of its steps.

## Problem

An epoch's stages ran in turn. In a drain of the full graph on 12 nodes, an epoch of 420,000 tree hits took 1,110 ms: 540 in the coordinator's cut, plan and apply,
320 in the slots, and the rest in transfers and the cells' merge. A prototype projected up to twice the rate if the slots search for the next epoch meanwhile.

## Design

The [proof](#steps-and-proof) is below. Unlike in the prototype, a slot stores no update before its epoch has committed: it only
omits the previous epoch's changed links from its search. So any failure falls back to an ordinary attempt, and the log and the checkpoints are unchanged.
A property test compares each delta with that of an ordinary epoch, and the simulator fails every role at every step of an overlap.

### Steps and proof

The terms and Lemmas 1 to 3 are those of [docs/algorithm.md](../docs/algorithm.md).

Under a backlog, the slots search for the next epoch while the current one is still being planned and applied.
That search needs the current epoch's cut rule, but neither its cycle rule nor its splice. Let the current epoch lead from T₀ to T₁.

1. The current epoch's cut rule runs without its changed links. Let Z be F plus these replacements.
2. Let K be Z without the links that the next epoch updates. Its components are the fragments of the search. D is now the links of Z that the next epoch makes more expensive.
3. Each slot, still at G₀, returns the certificate of the links that both epochs keep, and the next epoch's changed links. Let C be the union of these certificates.
4. Meanwhile the current epoch completes. Its *carried* links are those of its evicted links, replacements and changed links that are not in T₁, and that the next epoch keeps.
5. The splice translates C and the carried links to the new tour. They serve as the next epoch's certificates.

Let X be the links of G₁ that the next epoch keeps, which an ordinary attempt would search. Let F₁ and D₁ be that epoch's F and D.

**Lemma 5 (the overlap misses no link).** MSF(F₁ ∪ X) = MSF(F₁ ∪ D₁ ∪ C ∪ the carried links).

*Proof.* Every link on the right is in F₁ ∪ X, so it suffices that each link of MSF(F₁ ∪ X) is on the right. Divide X into A, the links that both epochs keep, and B, the changed links of the current epoch.
A link of T₁ that the next epoch keeps is in F₁ or D₁. So each link of B is in F₁ or D₁, or is carried.

By Lemma 3, Z is the MSF of F and the links that the current epoch keeps. On the way to K ∪ D ∪ A, links of that set only disappear or become more expensive, and those of K do neither.
So Lemmas 2 and 3 apply with Z in place of T₀, and MSF(K ∪ D ∪ A) lies in K ∪ D ∪ C. By Lemma 1, no other link of A is in MSF(F₁ ∪ X).
A link of K or D is in F or is a replacement, so it too is in F₁ or D₁, or is carried. The exception is the old state of a tree link that became cheaper, and its new state in B can take its place on any cycle. ∎

The next epoch thus has the same delta as after an ordinary attempt. The search changes no slot, so if the current epoch ends at another version, the result is simply discarded.

The carried links are needed. Take the tree ab = 10, bc = 5. The current epoch adds ac = 1, which evicts ab, and the next one deletes ac. The search contracts ab and bc,
so no slot returns ab. The current epoch's changed links stay out of the search, because one may be lighter than a contracted link.

## Result: at most a tenth, and nothing on the full graph

Drains of `tree-hits` on the full graph and 12 nodes, in 1,000 updates/s. `--min-overlapped-epoch-updates 1000000000` turned the overlap off.

| Commit | Without | With | Conditions |
|---|---|---|---|
| 5776a70a | 408; 490 | 426; 491 | Alternating, each after a restart |
| d9106cf7 | 479 | 389 | The run with the overlap came first, on a busier host |

On one idle machine, in three alternating runs that were not verified, 5M sites drained 504 to 559 without it and 555 to 606 with it on 12 pinned nodes,
and 661 to 670 against 682 to 695 on three. `region-reprice` with 3M sites was 15% slower with it.

| Critical path in the second pair, ms per epoch | Without | With |
|---|---|---|
| Transfers and waits | 138 | 5 |
| Advance, search and the merge among the slots | 370 | 149 |
| Cut, the cells' merge, plan and apply | 385 | 500 |

The overlap hides what it should, but its epochs had 320,000 updates instead of 436,000, and the last row is 1.6 µs per update instead of 0.9. The likely causes: the coordinator finds cuts twice, and classifies the
changed links that the cells classified before. The peaks were also higher with it: 186 and 214 bytes per site against 180 and 195, and 101 per link against 93 and 99.

Three nodes on an idle machine drained 564,000 to 593,000/s with it, against 551,000 to 604,000 at 048f1bb on another day, and peaked 1.1 to 1.4 GiB higher.
Not measured: 64 nodes, and a sustained rate without it.

## Decision

The guess was that the second search for cuts and the classification explain the coordinator's 1.6 µs. The benchmark of the steps refutes it.
It ran once, with 8M sites, epochs of 200,000 tree hits and 8 threads, at a high priority on a machine with a load average of 110.

| Step | Wall ms | CPU ms | An ordinary epoch has it |
|---|---|---|---|
| Cuts | 17 | 71 | Yes |
| Path index | 17 | 100 | Yes, hidden by the search |
| Plan | 50 | 190 | Yes |
| Apply | 34 | 172 | Yes |
| Classification | 7 | 31 | A third, as one of three cells |
| Merge of the certificates | 13 | 32 | In part |
| The next epoch's updates and their cuts | 15 | 81 | No |
| Replacements | 11 | 35 | No |
| The next fragments | 17 | 65 | No |
| Carried links | 10 | 46 | No |

The two suspects take at most 20 of the 191 ms. The three last steps are the proof's own, and cannot be omitted. The overlap also leaves no idle time
for the path index and the base rebuild, which an ordinary epoch runs during the search. So the coordinator's 8 cores limit the rate: without the two suspects, the
second pair of drains would have gained about 8%. That was calculated and not built. It does not pay for 1,300 lines, the higher peaks and the slower `region-reprice`,
and each gain in the slots' search would reduce it further.
