# 1164: A timer in another branch beats a tuple that was acknowledged in time

**Found by.** The simulation's dialogues, in one of about 900 seeds.

**How it shows.** A wait races a sleep in another branch. Its reply is acknowledged in time. During a fault the worker reads the channel, finds nothing, and lets the timer win.

**Cause.** A read is provisional. It passes a hold that is old or slow, and a deposed leader answers it too. That is safe for whatever becomes a claim, but a blocked match claims nothing.

**Fix.** No input passes a blocked match on the word of such a read. If an answer, a timer, a message or another branch's tuple is there, the match reads with `linearizable`: the shard confirms its leadership, and waits for its holds.

Checking the absence afterwards, as a claim, was weighed. But a tuple that came after the timer would then undo it.

**Test.** `RacingInputsTest.aTimerPassesNoTupleThatAnOrdinaryReadMisses`, and `DecidedHoldsTest` for the shard.

**Cost.** For each input of a workflow with a blocked match: one confirmation, and after a load one more read. Those inputs wait while a hold on the awaited tuples is in doubt. `Find` has a new field.
