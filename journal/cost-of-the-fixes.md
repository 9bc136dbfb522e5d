# What the fixes cost

Each page in [bugs/](bugs/) says what its own fix cost. This page has the purchase, with the fixes together.

`ed741bd2` and `d89b9f7a` were run alternately, three times each, on a machine that did nothing else:

```sh
./fermata bench --rate 2000 --warm-up 35 --duration 25 --seed 7 --server-cores 0-11 --driver-cores 12-19
```

| For each purchase: median, and range | `ed741bd2` | `d89b9f7a` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.30 (3.23 to 3.33) | 3.47 (3.46 to 3.50) | 5% more |
| From the last answer to the ack, p50 in ms | 10.6 (9.2 to 10.6) | 12.5 (12.3 to 12.6) | 2 ms more |
| The same, p99 | 19.1 (17.7 to 39.7) | 22.1 (21.3 to 22.9) | Within the earlier range |
| Written to disk, in kB | 19.9 (19.6 to 20.9) | 27.6 (27.3 to 28.1) | 39% more |
| Sent between nodes, in kB | 29.7 (29.7 to 29.8) | 34.5 (34.4 to 34.5) | 16% more |

So were `ed741bd2` and `a20cca8a`, which has the fixes of format 8 too:

| For each purchase: median, and range | `ed741bd2` | `a20cca8a` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.19 (3.19 to 3.29) | 3.37 (3.32 to 3.38) | 6% more |
| From the last answer to the ack, p50 in ms | 8.5 (8.4 to 9.7) | 10.4 (9.4 to 10.5) | 2 ms more |
| The same, p99 | 15.6 (15.3 to 48.5) | 18.4 (17.7 to 20.5) | 3 ms more. The 48.5 is from a run in which the host made the machine wait |
| Written to disk, in kB | 20.5 (20.1 to 20.7) | 28.7 (28.2 to 29.5) | 40% more |
| Sent between nodes, in kB | 29.6 (29.5 to 29.8) | 34.9 (34.9 to 35.0) | 18% more |

And `ed741bd2` and `a5460106`, which has most fixes of what the testers found:

| For each purchase: median, and range | `ed741bd2` | `a5460106` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.29 (3.17 to 3.35) | 3.37 (3.27 to 3.40) | 2% more, but the ranges overlap |
| From the last answer to the ack, p50 in ms | 10.7 (8.0 to 11.4) | 10.6 (9.1 to 10.7) | Within the earlier range |
| The same, p99 | 19.3 (15.6 to 35.9) | 19.2 (16.3 to 20.4) | Within the earlier range |
| Written to disk, in kB | 19.7 (18.9 to 20.8) | 27.9 (27.8 to 28.2) | 41% more |
| Sent between nodes, in kB | 29.7 (29.6 to 29.7) | 35.1 (35.0 to 35.3) | 18% more |

And `ed741bd2` and `830449f0`, which has the fixes of a second group of testers:

| For each purchase: median, and range | `ed741bd2` | `830449f0` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.31 (3.29 to 3.31) | 3.54 (3.49 to 3.56) | 7% more |
| From the last answer to the ack, p50 in ms | 10.8 (10.0 to 11.3) | 14.1 (12.5 to 14.4) | 3 ms more |
| The same, p99 | 39 (29 to 55) | 64 (26 to 96) | The ranges overlap widely |
| Written to disk, in kB | 19.8 (19.4 to 20.2) | 27.1 (26.7 to 27.3) | 37% more |
| Sent between nodes, in kB | 29.8 (29.7 to 29.8) | 35.3 (35.2 to 35.4) | 19% more |

And `ed741bd2` and `9fa85229`, which also retires each connection to a service after 900 calls:

| For each purchase: median, and range | `ed741bd2` | `9fa85229` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.30 (3.19 to 3.49) | 3.47 (3.41 to 3.48) | 5% more. The 3.49 is from a run in which the host made the machine wait |
| From the last answer to the ack, p50 in ms | 10.7 (8.5 to 13.6) | 12.1 (11.0 to 12.1) | Within the earlier range, which that run widens |
| The same, p99 | 19.6 (15.7 to 50.4) | 21.8 (21.6 to 24.4) | Within the earlier range |
| Written to disk, in kB | 20.1 (18.5 to 20.7) | 27.9 (27.2 to 28.4) | 39% more |
| Sent between nodes, in kB | 29.7 (29.7 to 29.7) | 35.1 (35.1 to 35.1) | 18% more |

A tester's load on one hot counter and one queue was about 30% slower with [matches that wait for holds](bugs/109-rewound-just-after-an-ack.md), in one run each.

No run refused a purchase or broke a promise. Which fix costs what was not measured. The notes that [rewinds](bugs/01-rewind-repeats-a-call.md) now store
for each call and fork probably explain most of the bytes. The highest sustained rate was not measured again.

One cost is in availability: during an upgrade, `migrate` refuses a workflow whose home still runs the older version, since that cannot report all of its calls. The audit's part `upgrade` forbids any such refusal, and [fails for it](checks/2027-01-06-third.md).

## One rule for rewinds, and the fixes beside it

`c80dc072` and `bcedff19` were run alternately with the same command, three times each. Every run kept every promise.

| For each purchase: median, and range | `c80dc072` | `bcedff19` | Change |
| --- | --- | --- | --- |
| CPU, in ms | 3.46 (3.45 to 3.51) | 3.29 (3.25 to 3.38) | 5% less |
| From the last answer to the ack, p50 in ms | 11.5 (11.2 to 12.9) | 10.3 (9.6 to 11.9) | The ranges overlap |
| The same, p99 | 23.2 (21.1 to 39.7) | 18.9 (17.2 to 21.6) | The ranges overlap |
| Written to disk, in kB | 28.0 (27.7 to 28.7) | 22.1 (21.5 to 22.8) | 21% less |
| Sent between nodes, in kB | 35.1 (35.1 to 35.3) | 40.8 (40.8 to 40.9) | 16% more |

The changes were not measured one by one. The guess is that the notes of the old rewinds were the disk's share, and that a call's facts in the call table, which travel in followers' diffs, are the network's.

## The fixes since 804cb734

The new rule of rewinds adds some bytes to each append, and every response now passes the standby's gate. To see whether the calm purchase pays for that, 804cb734 and 5d1958e2 took turns on a quiet machine with 32 virtual AMD EPYC cores:

```sh
./fermata bench --shards 9 --rate 3500 --warm-up 45 --duration 20 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

| | 804cb734 | 5d1958e2 |
| --- | --- | --- |
| CPU for a purchase, ms | 2.78, 2.79, 2.75 | 2.77, 2.83, 2.81 |
| From the last answer to the ack, p50 in ms | 12.6, 11.9, 10.5 | 11.1, 13.4, 12.2 |
| The same, p99 | 81, 39, 35 | 47, 53, 41 |
| Garbage for a purchase, KB | 477, 477, 480 | 470, 463, 468 |
| The CPUs' wait for their host, s | 6.3, 0.8, 2.0 | 0.7, 2.0, 1.0 |

Nothing was refused, and every promise held. The medians of the CPU differ by under 1%. The median p99 is 8 ms higher, which three runs cannot tell from noise, since the old build alone spans 46 ms.
No fix was timed by itself. The purchase now declares its stock and escrow with `asStock()`. A program that does not fetches a position at its check before calls, and that was not measured.
