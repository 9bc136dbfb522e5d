# A quiet shard never freed the room of taken tuples

**Found by.** An outside review, on real processes.

**How it showed.** 100 MB of tuples were put and taken. Long after their retention, the states still had 301 and 192 MB.

**Cause.** The recent changes are trimmed only when a command for the space is applied, and a quiet shard has none.

**Fix.** When a trim is 10 s overdue, the leader logs the retention again, which does nothing but trim. It does so one command at a time, until nothing is due.

**Test.** `QuietShardTest`.

**Cost.** A shard that has fallen quiet logs up to ten small commands a second, and only while changes fall due.
