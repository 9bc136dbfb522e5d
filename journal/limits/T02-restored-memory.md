# T2. A machine that is restored with its memory votes with its old disk

**No fix is possible. Known issue 78.**

1. B is paused. A is lost, and B wakes up. B and C are a sound majority, and must serve.
2. A snapshot is taken of B, with its memory. A and B commit while C is cut off. A is cut off, and B is put back to the snapshot.

Every bit of B and of C is the same in both. Clocks do not tell them apart either, since as much time may have passed. To wait for A in the second history
is to wait for it in the first, where A never returns. So any pause of one node, followed by the loss of another, would stop the shard.

Only something outside the machine can know of the snapshot. Some hypervisors offer a generation id, but not all do, and nothing else here depends on one.
Reboot a machine that was restored with its memory before it is connected again. It then counts as an old disk, which is safe.

`AssumptionsTest.aMachineThatIsRestoredWithItsMemoryCatchesUpBeforeItVotes` is expected to fail.
