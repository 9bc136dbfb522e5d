# 1125: A workflow that holds over 64 MiB does not end unaided (open)

**Found by.** A model that read the project's journal and manual.

**How it shows.** It is paused as `unsavable` every 9,000 events, and is replayed from its start.

**Cause.** A checkpoint is built in one array, whose size is bounded.

**A fix.** None has been tried. The codec would have to write and read its pieces as a stream.

**Test.** `ResumingTest.aWorkflowThatHoldsOver64MebibytesEndsUnaided`.
