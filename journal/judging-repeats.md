# Judging a repeated call when the service is overloaded

## The problem

`FETCHED_ONCE` says that a keyed call is sent again only after a loss, and never after its answer was recorded. The checker knew only when a stub *read* each request. Under overload that failed in both directions.

- **False alarms.** A starved stub misses a ping for 10 s, and the node rightly sends its keyed calls again. The checker knew only the faults that it had dealt, so it reported each of those.
- **A blind spot.** To stop an [earlier false alarm](bugs/1226-late-repeat-lay-unread.md), the checker excused a late repeat for as long as the stub's loop had been behind. Under overload that is the whole time.

## The decision

A repeat says why it was sent and when it was written, in the header `Fermata-Repeat`. The stubs record when a response left, if that was late. The checker compares the two, and the excuse for lag is deleted.

| Question | How it is judged |
| --- | --- |
| Which attempt came first? | By the time of writing. A busy stub can read a repeat before the first attempt. |
| Did it come after the answer was recorded? | By the time of writing, with the same 3 s as before. |
| Is `silence` true? | The attempt had waited for at least 8.5 s, and its response had not left 3 s before the node gave up. |
| Is any other reason true? | Only if the history shows it: a failed status, a dropped connection, or a fault before the repeat was written. |

The node's word alone excuses one thing: a `silence` whose attempt the stub never read at all.

The home keeps the last failure with the call, since the next sender may be another node. A first attempt stores nothing more and has no new header. It costs the sender one more reading of its loop's clock.

| Option that lost | Why |
| --- | --- |
| Keep the excuse for lag | It turns the rule off exactly when it is most needed. |
| Believe every reason | A node that drops a response and calls that a loss would pass. |
| Put a time on every request | Every first attempt would pay for it. |
| Give the stubs their own cores in `ChaosIT` | The suite pins no other class, so those cores would not be the stubs' own. Pinning the nodes changes how many lanes they have, and so the test's workload. The runs below pass without it. `chaos --driver-cores` does it by hand. |

**A wrong first version** accepted `silence` whenever the response had not left 3 s earlier. A node that gets a response, drops it and claims a silence at once would have passed, which the old rule caught.
So the header also has `waited`. We found that while writing the planted flaw.

## Results

Five nodes on two cores, and the driver and the stubs on a third, which 200 busy loops shared twice for 25 s:

```sh
HOG_CORES=22 journal/experiments/repeats/overload-chaos.sh 20-22 FOLDER 200 25 2 --server-cores 20-21 --driver-cores 22 \
  --replicas=5 --node-flag=--run-elsewhere --rate 60 --faults kill --rounds 2
```

[`JudgeRepeats.java`](experiments/repeats/JudgeRepeats.java) judges a kept history twice: as it is, and with the reasons and times removed, which is what the old checker saw. Each row is one run.

| Build | Requests | Repeats after `silence` | Longest lag of a repeat | `FETCHED_ONCE` without reasons | With them |
| --- | --- | --- | --- | --- | --- |
| Sound, before `waited` was added | 61,761 | 1,452 | 12.8 s | 1,248 | 0, and every promise held |
| Sound, as it is now | 31,992 | 949 | 7.2 s | 557 | 0, and every promise held |
| With [two planted flaws](experiments/repeats/second-fetch.patch) | 44,752 | 1,121 | 13.6 s | 807 | 426, all planted |

| Repeats in the last run | Caught | Passed |
| --- | --- | --- |
| Planted: the response is dropped, with a claim of silence | 201, of which 13 were read over 1 s late | 0 |
| Planted: a recorded answer is fetched again 9 s later | 225, of which 18 were read over 1 s late | 4 |
| Rightful | 0 | 1,520 |

Of the four that passed, two followed an attempt that was read within 3 s of a kill's end. For the other two the stub stalled between writing the response and noting that, so the response seemed to have left only 2 s before the repeat.

## What is left

When the *nodes* are starved, the cluster takes healthy ones for dead, and repeats their calls as `sender-lost`. The checker still reports that, since it has dealt no fault, and nothing in the history can confirm the claim.
A run in which 24 busy loops shared three cores with everything, at 200 purchases a second, had 142 such reports in 69,629 requests. `chaos` gave that run up, since two nodes stayed unready as "slow".

The times come from the nodes' wall clocks. With `chaos --cluster`, a node whose clock is behind makes its repeats look earlier by as much. The simulation's services read at once, so they use none of this.
