# The first seconds of a flood, and of a crowd's answers

**Problem.** A flood's p99 was 421 ms with inline answers, and 162 and 670 with posted ones, against a target of 150. Its second half nearly met the target, so the onset was to blame.
A mass approval took 39 s against 25, and the others had a p99 of 764 ms against 250. `bench flood` and `bench mass-approval` now print each second's acks and p99.

Every row below is one run, and a flood lasted 20 s.

## Why an onset hurts

About half of a purchase's cost comes with its last answers, a second after its start. A lane that fills itself with starts has thus promised twice what it can do, and its limit notices only when the commits come.
Then no start gets in, a second later no commit comes, and the swing takes a few seconds to die.

## A ramp for starts, which lost

Once a lane was full, its starts went only halfway from their usual rate to the one that filled it. From there they rose to 1.25 times the rate of the last 3 s. [The patch](experiments/first-seconds/ramp-and-rush.patch) applies to 2501cb2f9.

| | Without | With the ramp |
| --- | --- | --- |
| An even flood in virtual time: p99, ms | 734 | 517 to 575, with the same goodput |
| Inline, three nodes on 12 cores: p99, ms | 296 | 497 |
| The same, in its first two seconds | 247; 199 | 650; 715 |
| Posted: commits a second; p99, ms | 1,180; 151 | 1,056; 173 |

The real runs were disturbed by [a fault of the back-pressure](back-pressure.md#a-collapse-of-our-own), so they show no gain but do not prove a loss.
The ramp also needed an exemption for transactions, did harm in `ColdStartTest`, and was one more limiter. We left it out.

## A slow start for posted answers, which stayed

A sender's queue shows only two rounds after the starts that built it. So even without a queue, starts now come at most 1.5 times as fast as the best rate so far (`SenderQueue`). In virtual time that cut a posted flood's onset from 360 to 130 ms.

## A crowd's answers

The others wait mostly at the door, for 1.3 to 1.9 s, while the approvals come. We tried two changes together, which are in the same patch:

- A lane counts as behind on answers as soon as half its least limit are under way, so that it gathers a workflow's answers before it resumes it.
- The crowd's resumes then get only half of the lane's limit.

| | All answered, s | The approvals, s | CPU, s | The others' p99, ms |
| --- | --- | --- | --- | --- |
| Without | 47.2 | 10.7 | 478 | 1,117 |
| With both | 46.3 | 13.5 | 471 | 655 |

The two clusters ran side by side on one machine, and their threads waited long for cores. One such run does not justify two more rules, so neither landed.

**The 25 s are out of reach by scheduling.** A million answers take 400 to 480 CPU-seconds, which is 33 to 40 s of twelve cores. The profile is flat: 19% replays programs, 19% applies entries, and most of the rest is HTTP and receipts.

## The final code has no clean figure

Its one flood of a minute (inline, `--limit 4500`) met a starved host: the vCPUs waited for 747 s and ran for 2,403. It committed 2,526 a second, aborted none, and took 12 s to recover.
No second of the flood had a p99 over 2.5 s, yet the whole had one of **22.8 s**. So over 1% of the acks seem to have come long after the flood's end. We do not know whether the nodes or the driver held them. [The likely cause](the-lanes-limit.md#the-flood-whose-p99-was-23-s) is that the door refused the repeats of accepted starts.
The posted flood and the flash sale that followed on that host did not end within 240 s, and left no output.
