# 3654. The repeat of a committed workflow gets 429

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** While starts of a type were held back for a service's rate, a client repeated six starts that had long committed, with `Fermata-Repeat: true`. Each got 429 or 503 after 4 s, in place of its status.

**Cause.** `ClientStart.arrive` looks a repeat up only if its own lane's window is full. Otherwise it goes to its home as a new start, and `ShardAdmission.queueStart` puts it behind the shut gate without asking whether the workflow exists. The repeat of a transaction was never looked up, since the door does not parse one.

**Fix.** The home looks for the id of every client's start before any gate or queue, and once more before it refuses one. If it has the workflow, it answers as for a look-up, with a confirmed read and no log entry. That needs no mark, and covers a full backlog and large starts too. The mark is still what takes a repeat past a full door. A marked transaction is now parsed there, looked up, and queued only if its home does not have it.

**Test.** `HeldBackRepeatTest`, `HeldBackStartsTest.theRepeatOfAnAcceptedStartPassesTheGateEvenWithoutAMark` and `OverloadTest.norOfAnAcceptedTransaction`.

**Cost.** Each start reads one more key of the home's store, which a new id does not find. We did not time it.

**The option that lost.** Looking every marked repeat up from the gateway needs no change at the home. But it adds a round trip to every repeat after a failover, and does nothing for a client that sends no mark.
