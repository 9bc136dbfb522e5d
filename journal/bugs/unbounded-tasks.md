# Two new tasks read more records than a task may

**How it showed.** Seeds 406, 453 and -94 failed `BOUNDS`. The authors had run only the first hundred or so.

| Task | Cause | Fix | Cost |
| --- | --- | --- | --- |
| The survey for unused JARs | It took 256 workflows a tick, and each needs up to four reads. | 56 a tick. | A survey takes 4.6 times as long. |
| A restore from an archive | A piece is one command. It joined many steps of building a counter, which the log had kept apart. | Such a step ends its piece. | The restoring process parses each command. Not measured. |

A piece of ordinary commands is still bounded only by its bytes, as is the tail of a backup. The seeds and the bound are unchanged.
