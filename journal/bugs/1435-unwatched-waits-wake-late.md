# 1435. A crowd of waits that a shard cannot watch wakes late (open)

**Found by.** A model that read the project's journal.

**How it shows.** With the memory for watches spent, a wait among 1,500 on one channel has not woken 2 s after its tuple came. It can take a minute.

**Cause.** Such waits are only polled.

**A fix.** None has been tried. The shard would have to keep its watches on disk.

**Test.** `UnwatchedWaitsTest`. `ManyWaitsTest` shows that they do wake.
