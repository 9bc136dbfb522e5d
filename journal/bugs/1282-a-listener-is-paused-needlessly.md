# 1282: Several rewinds can pause a listener needlessly

**Found by.** `RandomListenersTest`, in 3 of its 180 seeds, after the check of the order of questions was added.

**How it shows.** A workflow replies to messages at several waits on one mailbox. It is rewound several times, and migrated in between. No run differs from another, yet it is paused as `conflict` at a message. Nothing wrong commits.

**Cause.** A message came during a restarted sleep, and a `tryMatch` took it and replied. The wait that had been open at the rewind then followed one more output, and counted as misplaced.
Only a match that waits could stand in for such a wait. The last read of a timeout could not either, which the simulation's dialogues showed. The migrations played no part.

**Fix.** Any match that gets what the open wait was for stands in for it. The reverse was a wrong answer: after an added question, a `tryMatch` took the message unchecked. It is now checked like a wait.

**Wrong guess.** That `lacksNothing` did not count replies.

**Test.** `OtherWaitsTest`, and the seeds 7, 107 and 150 of `RandomListenersTest`.

**Cost.** That one more pause.
