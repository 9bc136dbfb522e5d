# 1680. While the token store was away, a rebuild stopped after four groups

**Who found it.** A model that wrote none of the code, on real nodes. The fix of [1255](1255-store-knows-no-members.md) had caused it, and no release had it.

**Cause.** A move ends only once the store has it. The planner counted such moves among the four that may copy at once.

**Fix.** A leader whose move has arrived, and is not confirmed within half a second, tells the control group. The view marks that move, and the planner does not count it.

**Test.** `EvictionsTest.allShardsAreRebuiltWhileTheTokenStoreIsAway`. The simulation's store always comes back.

**Cost.** One field in the view and one in the report, in format 10.
