# Where the time goes

## The question

Three replicas of 400M links do not fit on one machine, and local nodes have no round trip. On 12 nodes of 8 cores, the smallest cluster that holds the full graph:
which stage and which node decide an epoch under many central cuts, in a `tree-burst` and in a drain, and what do the machines do meanwhile?
The same runs, alternating with release 0.2.0, then show what the changes to the search, the choice of nodes and the commit gain.
