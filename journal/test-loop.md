# The test loop

`.ci/run` took 48 minutes on 32 cores. It built three times, and Maven ran one class at a time in each module, and a module only after those below it.
A build with no change compiled all of `core` again, since the schema's classes were deleted and generated each time.

## What the work is

Measured on 8 cores, each part by itself, through the new runner:

| Part | CPU minutes | Elapsed minutes |
| --- | --- | --- |
| A build with the static checks | 5.5 | 1.7 |
| The tests in one JVM, without the 2,048 seeds | 42 | 6.5 |
| The tests on real processes, without `ChaosIT` | 38, and that of detached nodes | 13 |
| `ChaosIT`, at 80 purchases a second | 50 | 11 |
| 1,000 seeds | About 19 | 2.4 |

On 32 cores `ChaosIT` runs at 200 a second, and its three cases side by side. It then takes 9 to 11 minutes, most of them spent waiting for calm after each of its 20 faults.
So it is the floor, and the design is to start it early and fit everything else beside it.

## Options

| Option | Verdict |
| --- | --- |
| Surefire's `forkCount`, and Maven's threads | Not tried. Modules still wait for those below them, so `ChaosIT` would start last, and forks share one network. |
| A JVM for each class | About 300 JVMs would each compile the product anew. Short classes of one module share one, for up to 45 s. |
| Pin each job to cores, and pass in the rate, the seeds and the lanes | The first plan. Each number that follows the cores would need a flag, and a new one would weaken a test in silence. |
| **Count cores, pin nothing, and order by `nice`** | Chosen. Every process still sees all cores, so nothing needs passing in. Tests against the real clock come first, those in virtual time next, and the seeds take what is left. |

Each job has a network namespace of its own, since a port is tested before it is bound. Where a machine allows none, jobs run in turn.

## What each change gains by itself

- Generating the schema's classes only when it has changed: a build with no change takes 4 s. A clean one takes 25 s on 32 cores.
  The plugin's own incremental mode leaves the class of a deleted message behind, so the launcher removes them when a schema is newer than the last build.
- Building once: publishing and the TypeScript clients now run beside the tests, and add nothing to the time.
- The runner: the rest.

## Wrong guesses

- I booked 12 cores for `ChaosIT`. It uses about 18 while nodes restart and warm up. Booking 18 would leave the others 10, and by arithmetic they would then end last.
  So the booking stays, and tests in virtual time give way. Tests on real processes take up to three times as long as on an idle machine, and pass.
- I thought that `ReproductionsIT` could share the machine. It pins its nodes to three cores, which others then used too, and known bug 96 showed at once. That makes its verdicts
  a matter of luck, so it now runs first and alone, which costs about a minute.
- The static checks run inside the compiler, so an incremental build skips them for whatever was compiled without them. `./fermata lint` removes such classes first.
- The first rule for keeping logs took a node's Raft segments, which also end in `.log`.
- `fermata check` was already a command, for the histories of a load from many machines. That is now `judge`.

## Results

| Run | Seconds | Tests |
| --- | --- | --- |
| `.ci/run` at `015e9510`, with other work on the machine, before the reproductions ran alone | 740 | 3,717, of which one failed for a real reason |
| `.ci/run` at `023f48e3` | 826 | 3,937, of which two known bugs did not show |
| `./fermata check` after a change in `core`, on 21 cores | 86 | 2,025, and 100 seeds |

The libraries were already downloaded. The whole suite has not yet run on two cores under this runner.

## On two cores

At `7c7bf97b` the whole suite took 88 minutes on two cores. 3,937 tests passed, and [one failed](bugs/early-503-during-elections.md).

## Filling the idle cores

At `a8f493be` a run took 911 s: 111 for the lint, 133 for `ReproductionsIT` with 23 cores idle, 488 for `ChaosIT`, and 179 for what had not fitted beside it.

- `.ci/run` lints a copy beside the tests, so only a plain build comes first.
- `ReproductionsIT` runs after the other tests against the real clock, and the tests in virtual time (about 2,500 s in all) run beside it, pinned off its nine cores.
  None of them asks for the number of cores. They no longer take places beside `ChaosIT`.
- Their JVMs [compile less](simulation.md#what-a-seed-costs).

By arithmetic that is about 740 s. It has not been measured.

## A run of 46 minutes

CI refused `4512add65` after 46 minutes, where release 0.6 had taken 23. `SimulationTest` had not run to its end, and the sum fits the runner's limit of 40 minutes for a job.
`ReproductionsIT` waited for every job before it, and all tests in virtual time waited for that, so the limit was added to the whole run.

**Why it did not end is not known.** All of its 2,496 seeds were run again on that commit, four at a time, and each ended. The slowest took 42 s of CPU time, and nothing stayed on the heap. The kernel's log shows no kill for memory.
Seeds 898 ([bug 4300](bugs/4300-check-moves-the-date-of-a-question.md)) and 1706 failed, which the run had hidden. A usual seed costs 2.2 s, and one with an archive 4.5 s, so the class needs about 6,500 s of CPU time.

- A seed that has used five minutes of CPU time now fails with its number and its stack.
- For a class that does not end, the report shows both ends of its output, with the seeds that had failed.
- `PlantedBugsIT` took 1,876 s, since it ran about 30 classes one after another, each to its end. Three now run at a time, and each stops at its first failure.
- That class, `RandomListenersTest` and the tests in virtual time are kept off the reproductions' cores from the start. So the reproductions do not wait for them, nor they for the reproductions.

Seed 1706 runs out of its 180 virtual seconds about one second before its last split. A wiped replica catches up with 5,500 entries under the tiny limits, at about 55 a second, and no shard is split until it has.
It had also lost the log once, since the leader keeps a long log only for a follower whose copy was under way when the log outgrew the state. That is not mended.
