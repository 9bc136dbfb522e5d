# 900. One team's woken workflows make another's puts take seconds, or get 503

**Who found it.** An outside review, with 30,000 workflows woken by one put, and with a flood of messages.

**Cause.** Workflows for which a worker has no memory waited in one line for all namespaces, in front of the fair scheduler. Starts are held back at the door, but wakes are not.

**Fix.** `ActiveRuns` has a line for each namespace, and gives room to them in turn. A share of the memory for each would also have worked, but would leave room idle, and a turn comes as soon as any run ends.

**Test.** `WaitingRunsTest`. The simulation has no namespaces.

**Cost.** None.

**Still open.** The flood of messages now costs the other team no 503, with a median of 1.1 s in place of 4 to 5. The woken crowd is no better: 34 of 54 puts got 503 on three busy cores, and 32 without the fix.
We had guessed that this line was the only one. `DeferredWorkflows` has another, at the home, and is the next to try. Only the review's script shows this part: it has no test yet.
