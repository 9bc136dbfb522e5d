# 1431. After a short revocation, two consumers act on one tuple

**Found by.** The model that fixed [1430](1430-failover-hides-a-rival.md), when it tried to prove that fix.

**How it showed.** The earlier consumer's grant is revoked, and given again before its next round. The later one has seen the gap, and its round is slow to commit. Both pay. In the test that happened to the 13th tuple.

**Cause.** The earlier consumer ended the later one's rounds again only if it had itself seen its grant missing.

**Fix.** Whoever takes what an active rival matches first gives that rival a new revision, also the later consumer. The earlier one then begins anew, and does the same in turn. A version of the grants in the view was the first idea, and is not needed.

**Test.** `GrantRacesTest.norIfTheEarlierOneLosesItsGrantBetweenTwoRounds`.

**Cost.** One more transaction at a revocation.
