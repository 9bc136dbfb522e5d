# 4300. In a sandbox, a later check moved the date of a question past its reply

**Found by** the simulation, in seed 898, which only the 2,048 seeds of CI reach.

**How it showed.** A dialogue asked about fare 0, and peeked at the yes. The fare then changed. It was rerun, asked about fare 2, peeked at the old yes, and went on with no pause.

**Cause.** An output is dated by the check before it, and a tuple that is put later is a reply. A sandbox drains its progress before that check, so the check dates afterwards whatever
the drain has added to a list of earlier outputs. That list was empty in a run that had just been loaded or restored, and stale in one that had run on without a drain.
The question then counted as new at a later check, and got its date. From then on the yes was older than the question, so neither the review nor the seal saw a reply.

**Fix.** `Execution` keeps the list, so that it outlives a restore, and drops it when the program runs again. Without a list a check dates nothing. That fails safely: an earlier date can only cause a pause.

**Test.** `DatedOutputsTest`, one case for each of the three ways. Seed 898 passes.

**Wrong guess.** That the migration in that seed had rewritten the dates. They moved twice, and the second time was long after it.

**Why the other tests missed it.** It takes a sandbox, a check between two outputs, and a change after that. No release had this code.

**Cost.** None.
