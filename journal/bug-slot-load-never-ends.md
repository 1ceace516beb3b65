# A slot's load never ended under steady writes

**Found by** the simulator: seed 78502616 of `--bulk --resize` on release 0.2.0, the only failure in 24,000 fresh seeds.

**How it showed.** Three shard nodes stayed `recovering` for two minutes after the last fault, without a warning or a stall.

**Cause.** Traced with temporary messages in that release. The loader replays the log until it is at most `max_epoch_updates` behind its cell. That was 1 in this seed.
A round of one log read and one label request took about 60 ms on these nodes, during which 5 to 20 updates were committed. So the lag never reached 1, and never grew, which would have counted as a stall.
The cell itself advances a replica from a lag of up to 2,000 updates, however small its epochs are. The slot merge in that seed played no part.

**Fix.** The loader and the cell share that minimum, `kMinShardLagLimit`. With the default of 200,000 updates per epoch nothing changes.

**Test.** `SlotLoadLagTest.LoadEndsAlthoughEachRoundTripAddsMoreUpdatesThanAnEpochHas`. The seed passes on release 0.2.0 if the minimum applies from just before the last reload, which keeps its path.
