# A consumer's next attempt sent a deed whose post had got 410

**Found by** the model that made a consumer's attempts one history, by reading.

**How it showed.** A keyed deed timed out, and its service's late post got 410, which says that nobody waits. The next attempt sent the deed again under the same key. A service that had undone it could have answered from its record of that key.

**Cause.** The history noted only a notice of cancellation as a withdrawal.

**Fix.** A 410 is noted too. So is giving up a deed after its 202: its post will get 410, and the next attempt, at another home, cannot know when. That attempt pauses as `already-sent`.

The fix first let a late 202 change a status that was cached as final, so a reloaded home saved other bytes. `SavedBytesTest` caught that.

A post that comes after the attempt has ended is [bug 1490](1490-410-after-the-attempts-end.md).

**Test.** `ConsumerDeedsTest.norIsOneWhoseServiceIsToldByA410`. The simulation does not compare 410s across attempts.

**Cost.** A consumer whose webhook times out needs an operator, as it did with `onCancel`.
