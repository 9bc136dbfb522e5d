# 1490. A post got 410, and the consumer's next attempt sent its key again

**Found by** the model that fixed [1221](1221-next-attempt-resends-after-410.md), by reading.

**How it showed.** A keyed deed timed out with no 202, and its attempt ended. The service's post got 410, on which it may undo the deed. The next attempt sent the same key, which the service may answer from its record.

**Cause.** An attempt that has ended has handed its deeds on, so it can withdraw none.

**Fix.** Such a post gets 409, which says to keep the result. A 410 is given only for a key that the next attempt will not send unasked.
Pausing after every keyed timeout would have ended unattended retries. A 503 until the consumer is done would need the trigger's state for each post.

**A wrong guess.** We feared that a 202 after the end could set off a notice that the next attempt does not see. By reading, it cannot: a closed call keeps its `onCancel` only if it was given up while out, and it is then listed as withdrawn.

**Test.** `ConsumerDeedsTest.aPostGetsNo410IfTheNextAttemptMaySendItsKeyAgain`. The simulation does not compare 410s across attempts.

**Cost.** The last attempt's post gets 409 too. So does any late post once the journal is purged, unless all of the attempt's deeds were withdrawn.
