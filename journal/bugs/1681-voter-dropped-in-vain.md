# 1681. While the token store was away, a group of three dropped a voter in vain

**Who found it.** A model that wrote none of the code, on real nodes. The fix of [1255](1255-store-knows-no-members.md) had caused it, and no release had it.

**How it showed.** The store went away, one node died, and a second rebooted. The first returned with its mark, and the group still waited.

**Cause.** A voter was dropped when the store failed, so that the other two could be unanimous. That now needs the store too, so only the drop's cost was left.

**Fix.** With a store, no absent voter is dropped. That only removes histories, so the models cover it.

**Test.** `LastMoveTest.noVoterIsDroppedWhileTheStoreIsAway`.

**Cost.** If the store is away from a death until a second node's power cut, the group waits for the first node, even once the store is back.
