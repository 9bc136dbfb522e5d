# 4302. Sandboxes took the cores from their nodes' lanes

**Found by** CI, where `ReproductionsIT` failed in `many_successors.py`, the script of [bug 96](96-many-successors-crowd-out-clients.md). The message was cut from the output, and the script did not fail again in about 30 runs. So the cause is inferred from the slowest puts.

**How it showed.** In about one run of three, one of the first puts took 5 to 9 s. Release 0.6 did the same, in two of three runs. In two such runs the start had not reached its home's log after 2.5 s, and a start is refused after 5 s.

**Cause.** Cold code overruns its CPU time, so dozens of workflows move to sandboxes, which are three more cold JVMs on the same three cores. By `schedstat`, those and their compilers took 0.9 to 1.2 cores.
The lanes got 0.7 to 0.9, and waited for a core three to four times as long as they ran. Leaders were then taken for dead, and each new one took up the backlog again. Bug 96 had guessed at this, and not measured it.

**Fix.** A sandbox runs with a niceness of 10 more than its node. Its limits count CPU time, so it only takes longer. A process that starts for the check of a deploy keeps the node's priority.

The slowest put of each run, in seconds. These are leads: runs of 22 s, alternately, on three cores of a busy machine.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6.2 | 2.1 | 1.7 | 1.6 | 9.2 | 5.3 |
| After | 2.0 | 1.6 | 0.9 | 1.4 | 0.8 | 1.8 |

**Test.** `SandboxPriorityTest`, and the script, which is unchanged.

**Wrong guesses.** That the script had run on the fourth set of cores, which the runner did not keep free. That is mended too, but each node has a session of its own, and the kernel shares cores by session, so it can have mattered little.
And that `startAfterCommit` was to blame, which copies and measures all the earlier starts each time. That is quadratic, and still is, but it took only a tenth of a node's samples.

**Cost.** On a machine whose cores are all busy, a sandbox gets about a tenth of what a busy thread of the node gets. Without `/usr/bin/nice`, nothing changes.
