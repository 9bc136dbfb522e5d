# Stories in the simulation

**What takes a minute, or two clusters, is simulated by a script with seeds of its own.**

The random load lasts ten seconds at most, and discards its cluster before it restores. A lease lasts 30 s, and a refused tuple waits for 60. So it could not see two clusters act at once, a lost ack, or a trigger that spins.

| Story | Seeds from | What happens | What is checked |
| --- | --- | --- | --- |
| `Succession` | 1000000000000 | Workflows reserve, prepare, vote and answer messages. A schedule runs, and an expiry feeds a consumer. After random faults, a second cluster with other clocks is promoted or restored, while clients go on using the first. | The deeds and endings of both together. A fenced cluster answers and sends nothing. The heir has each ack below the cut, and all acks if the old cluster could reach the store. |
| `TriggerDuties` | 2000000000000 | Triggers meet reservations, a lasting backlog, a pause beyond the retention, and a slow clock. Nodes crash in between. | Attempts and keys for each tuple, the copies that expire, and the times that run. |

`./fermata simulate` and `SimulationTest` run one seed of each for 32 others.

Making the random load that long would have slowed every seed several times over. Giving the stories some of its seeds would have taken those from it.

## What they do not reach

- `Succession` has its own checks, and not the checker of the serial order. Its heir meets no faults, and nobody resumes its restored workflows. The random load has all three.
- Its operator deletes and defines a restored consumer, but a planted loss of the mark there was not caught in a short search. `RestoredDeedsTest` has that case.
- `TriggerDuties` has 20 refused tuples, and a trigger remembers 10,000. So the planted bug also lowers that number.
