# 1315. A filtered list by id reads three times what one task should

**Who found it.** The simulation's `BOUNDS` check, once a run had over 125 unfinished workflows in one home.

**Cause.** A page examined up to 250 workflows, and each unfinished one takes three reads. A list of the paused ones could so read 750 records, and show none.

**Fix.** Such a page ends after it has passed over 83. Its cursor goes on from there, as before.

**Test.** Seed 5 failed at the commit before, and passes with the fix. There is no test of its own.

**Cost.** More pages for a list that matches few.
