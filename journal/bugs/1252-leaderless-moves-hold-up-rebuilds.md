# 1252. Moves without a leader held up all other rebuilds

**Who found it.** A model that wrote none of the code, by reading. It has not been shown on real nodes.

**Cause.** Only four moves run at once. The planner counted any whose nodes were up, though a group that has dropped a voter and lost another has no leader, and copies nothing.

**Fix.** Heartbeats already say who leads what. A shard that nobody has led for 2.5 s is not counted, and is given no new move.
At first any gap between two leaders counted. That made the choice of moves depend on the timing of heartbeats, which `LoneVoterTest` noticed.

**Test.** `PlacementTest.movesWithoutALeaderHoldUpNoOtherRebuild`. The simulation's operator revives such groups, which ends the wait.

**Cost.** None.
