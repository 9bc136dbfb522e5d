# 3153. A trickle of jobs keeps waking all workflows that wait for one (partly fixed)

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** 20,000 workflows waited with `take` on one channel, and 100 jobs arrived in each second. Once a few jobs had piled up, thousands of waiters woke, picked the same jobs and were rewound. There were up to 399,105 conflicts for 5,000 jobs, and jobs waited for up to 41 s. Every job was still done once.

**Two causes are fixed.**

- A woken taker may never commit, so `Watchers` wakes others in waves while tuples remain. Each wave doubled whenever the channel had any tuple, which it always has under a trickle. Now a wave doubles only if nothing was taken. Otherwise it is for the copies that have stayed since the last one.
- A taker that had met two conflicts waited for an exclusive turn, and kept all younger takers back. That turn waited until no hold changed the channel. But puts are not kept back, so with overlapping puts it never came, and [no taker committed until the jobs stopped](../experiments/takers/README.md). Now it waits only for holds that could make its claims false.

**One is open.** A home with a new leader sends all its waiting workflows' claims again, and `Watchers.add` fires each at once if the channel has a tuple. So one failover wakes all of that home's takers.
The review's script pauses a node, and still fails with both fixes: at 50 jobs a second on four cores it had 39,498 conflicts, and jobs waited for up to 44 s.

[A patch](../experiments/takers/line-and-contenders.patch) lets such a claim join the takers that wait for a wave, and keeps waves small while takers queue for the channel. The open case below passes with it.
It did not land, since its one run on real nodes was starved and gave no verdict, and it had not been through the simulation. It does not help when the channel's own shard fails over.

**A wrong guess.** We took the review's cause for the only one, since the test in virtual time passed once that was fixed. That test had no failover.

**Tests.** `TrickleOfJobsTest` has a case for each fixed cause, and one with a failover that is expected to fail. The story `wake.txt` had only one job, so no test had a channel that is never empty and yet moves.

**Cost.** If some woken takers never commit while others do, the jobs that they leave find new takers at one for each job in 250 ms, and no longer at a doubling rate.
