# A recovery plan showed no loss after a member change

**Found by** an independent tester (a model). A cluster grew from four to five log members. Two followers stopped just before the fifth
voter was added, and the other three acknowledged 100 writes. The plan from those two followers said `shows_no_loss`, and lost the writes.

**Cause.** The plan counted two lost voters of four, and ignored the target in their member list.

**Fix.** While the source's list has a target, the lost nodes may have used a list with one voter more or one fewer. In both cases they can be
a majority exactly if they are at least half of the known voters, so the plan then warns from half on. Later steps need a commit under one of
those lists, and add no case. `cluster up` uses the same check for a copied directory.

**Cost.** With an even number of voters, of which half are lost during a change, the plan warns even if the next list never existed.

**Test.** `PlanTest.HalfOfTheVotersCanBeALostMajorityDuringAMemberChange`.
