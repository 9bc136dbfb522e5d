# An archive whose store had filled up never freed itself

**Found by.** A tester, on real processes with a small tmpfs.

**How it showed.** A burst filled a standby's store. Two minutes later half of it was older than the retention, but nothing was deleted, and the cluster acknowledged nothing. Lowering `--retain` did not help.

**Cause.** Deleting depended on writing, twice. The retention counted back from the latest cut's date, which stood still. And a pass deleted only what a newer cut had named as given up. The tests' full store became free again only when the test said so.

**Options.** A ballast object, deleted to make room for a record, fails where others share the disk, and in a bucket that is already beyond its quota. A cut that repeats the last one needs room too, and would renew the lease that a promotion trusts.
Only deleting first works everywhere.

**Fix.** The retention counts from the agreed clock. After 10 s without a new cut, passes come at least every 10 s, and do not wait for a cut. They record the oldest kept cut in a small object under `oldest/`, which every reader of the latest cut takes into account.
If the store refuses that object, the expired images and logs are deleted first. The cuts themselves go only after the record, so a search among them never meets a hole.

**What is left.** Between those deletions and the record, `--verify` and a restore to an expired point report a missing object. `--stop` and `promote` still need room for their small objects. A store that cannot hold the latest cut and the log since stays full.

**Test.** `FullArchiveTest`, whose three cases failed without the fix.

**Cost.** One more listing of a folder of at most a few names whenever a tool or a new leader looks for the latest cut, and two for each pass.
