# 1163: The first read used up a later read's line

**Found by.** The simulation, in 5 of 400 seeds, once a model had made it strict about pauses.

**How it showed.** A program that reads one channel twice was paused at a reply, though nothing had changed.

**Cause.** To save a line, data in the first event got none. After a rewind that read repeated the second read's line, so the second lost its place among the branches.

**Fix.** The first event has a line too. It still does not cause the transcript to be stored.

**Test.** The simulation's improvisations whose calls ignore their cues.
