# 3153. A trickle of jobs keeps waking all workflows that wait for one (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** 20,000 workflows waited with `take` on one channel, and 100 jobs arrived in each second. Once a few jobs had piled up, thousands of waiters woke, picked the same jobs and were rewound. There were up to 399,105 conflicts for 5,000 jobs, and jobs waited for up to 41 s. Every job was still done once.

**Cause.** `Watchers.fireFalse` wakes twice as many takers every 250 ms for as long as the channel has any tuple. It does not ask whether these are the same tuples, or whether woken takers are already at work on them. This comes from reading the code, and no fix has been tried.

**Test.** `TrickleOfJobsTest` has a case that is expected to fail. Its control, which passes, starts one taker for each job, and has no idle ones. That has one conflict for each job, against more than ten with 1,500 waiters.
