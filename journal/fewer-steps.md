# Fewer steps in a purchase

**Problem.** A purchase cost 2.0 to 2.4 ms of CPU at the sustained rate, against a target of 1 ms, and three times that at 1,000 a second.
We expected 0.4 to 0.5 ms from fewer commands and messages ([what a purchase costs](cost-of-a-purchase.md)).

**Result.** Four steps took three of the home's six log entries away. That saves about 8% of the CPU at 1,000 a second and about 15% at 25,
and 30% of the time to the first call. **At 4,000 a second it saves nothing that we could measure.**

## One purchase, counted

[A patch](experiments/steps/tally.patch) counted everything at `5d74040b`, at 500 purchases a second on six shards.

| For each purchase | Number | Bytes | Of which |
| --- | --- | --- | --- |
| Commands | 10.7 | 6,530 | start 1 (600 B), appends 2 (3,920), answers 3 (1,140), prepares 1.8 (740), decision 1, settles 1.8, forget 0.1 |
| Routed messages | 34.6 | 9,610 | 11.6 requests and their responses, 4 wakes, 5.9 for the position, 1.4 probes and reports |
| Of those, between nodes | 14.0 | 1,710 | Only these are serialized. 16.4 stay on their lane, and 4.2 on their node |
| Reads of the store | 2.5 | | new tuples 1.3, the new id 1 |
| Keys put or deleted | 17.4 | 8,030 | indexes of the workflow 7.1, tuples 3.4, channels 3.1, the record 2.2, others 1.6 |

The profile (1,500 a second, three nodes on six cores) is flat. The home, the space, the commit, the router, the scheduler and the worker
together have 23% of the CPU, with the protobuf code that they call. None of their classes has more than 1.6%.

## The steps

| Step | Before | After | Price |
| --- | --- | --- | --- |
| A keyed call's 202 is reported with the workflow's next answer, within 100 ms | 3 answer commands | 2 | If the sender dies in that time, the call is sent again under its key |
| A worker runs a start before the log has it, and the start shares the first append's entry | 2 entries | 1 | The client's 202 waits for that append, up to 8 ms |
| An attempt shares its decision's entry | 2 entries | 1 | So does the 200 of a posted last answer. More holds are in doubt after a home dies |
| New workflows are listed in one value, and indexed only if they park or last 3 s | 7.1 index keys | 1, for a workflow that ends in time | A list of up to 1,024 ids in each save, and as many loads for a page of `list` |

The keys after the last step are reckoned, and checked by a unit test. They were not counted under load.

**The 202.** It is reported at once for a once call, a call with a cancellation notice, a service with a limit, and a call that is near its timeout.
Each of those depends on the record.

**The attempt.** Prepares never waited for it to be logged, since a shard that asks about an unknown attempt is told that it aborted. It waits only
while the last votes came within half the batch window. Otherwise the window would close first, and the decision would queue behind that write.
A new leader cannot inherit an attempt that was never logged, so its holds last until the next settle or inquiry.
A transaction whose tuples are on other shards now costs its home one entry, for three.

## Measured

`7405249b`, in turn with [all four switched off](experiments/steps/without.patch), on a 32-vCPU AMD EPYC machine with 12 cores for three nodes.
Every promise held in all runs. A first run without the steps is left out, since its host took 62 s of CPU from it
(2.39, 6.05 and 23.2 ms).

```sh
./fermata bench --shards 12 --keys 5000 --rate 4000 --then 1000,25 --warm-up 24 --duration 6 --loops 4 --server-cores 0-11 --driver-cores 12-31
```

| Purchases a second | | Without | With |
| --- | --- | --- | --- |
| 4,000 | CPU ms | 2.03, 2.15 | 2.09, 2.19, 2.13 |
| | Answer to ack, p99 ms | 36.7, 43.9 | 39.1, 38.2, 38.2 |
| | Commands; packets | 10.4; 15 | 9.5; 15 |
| 1,000 | CPU ms | 5.57, 5.82 | 5.06, 5.34, 5.33 |
| | Answer to ack, p99 ms | 7.8, 7.8 | 7.5, 7.9, 7.8 |
| | Submission to first call, p50 ms | 4.1, 4.1 | 2.7, 3.0, 2.8 |
| | Syncs; packets | 7.1; 38.5 | 6.4; 33 |
| 25 | CPU ms | 21.7, 23.4 | 18.9, 21.9, 17.6 |
| | Answer to ack, p50 ms | 3.9, 4.1 | 3.8, 3.9, 3.5 |
| | Answer to ack, p99 ms | 6.0, 6.6 | 10.7, 7.6, 6.0 |
| | Syncs; packets | 22.8; 71 | 16.3; 60 |

The p99 at 25 a second is of 150 purchases, so it is their second slowest. The steps were not timed apart.

Three more pairs ran at `7f093059`, on a noisy virtual machine with eight cores and six shards, for 20 s at each rate. The last run with the steps
is much the worst. It had a third to a half fewer syncs than its partner, which suggests a slow disk, but we did not measure the disk.

| Purchases a second | Without: CPU ms | p99 ms | With: CPU ms | p99 ms |
| --- | --- | --- | --- | --- |
| 1,000 | 3.80, 3.76, 3.71 | 80, 61, 67 | 3.85, 3.70, 3.64 | 100, 71, 140 |
| 500 | 6.88, 6.73, 6.55 | 39, 32, 26 | 6.36, 6.06, 6.12 | 34, 31, 79 |
| 25 | 22.7, 22.0, 21.2 | 8.4, 7.2, 9.0 | 19.2, 19.6, 21.2 | 7.6, 7.8, 15.7 |

## What we got wrong

- **That commands are what a busy lane pays for.** They already share entries there, and one command less did not show. Nor did the index keys, in
  runs too short for compaction. We had reckoned 5% for both.
- **That the start's secret identifies it.** The first append at first named the secret. A new leader refused such an append, since it had no
  such workflow yet. It then logged the same start at the same shard time, and accepted a duplicate of the append, whose worker no longer listened.
  One seed in 60,000 found it (7252605), after 1,800 had passed. The append now names a nonce of the one proposal, so every refusal is final.
- **That an attempt is too short to meet a save.** With a slow disk 84% of purchases were indexed during their commit. They now stay in the list.

## Not built

| Idea | Why not |
| --- | --- |
| A worker calls its home directly | Packets on one lane are already passed as objects. A request costs about 0.35% of a purchase, and three or four could go. |
| The leader applies without parsing | It already does. |
| Requests logged as hashes | About a fifth of the log's bytes, which we reckon at under 1% of the CPU. Every retry would need a replay first. |
| Prepares for one shard share a command | They already share an entry, and judging one costs more than its command. |
| A put without a lookup | 1.2 to 1.8%. Equal tuples are counted, so a blind put needs a merge in every read, index and counter. |
| Answers are logged only with the next append | One entry at a light load. But a response that arrived long before a crash would be fetched again. |
| The check before the calls skips its read index | Four packets. But a deposed leader could then send calls on state older than a commit that the client has seen. |
| A waiting purchase is not written | Its record must be in each save, or copies, backups and splits would need the log as well. |
