# What the fixes cost the purchase

The transcript, the lease, the new rules for calls and the other fixes up to 9bd0545a, against 5ddb48be. The two ran alternately on a virtual machine with 32 vCPUs, with fresh seeds, and no result was wrong.

```sh
./fermata bench --rate 2000 --warm-up 28 --duration 10 --server-cores 0-11 --driver-cores 12-31
```

| Each of three runs | 5ddb48be | 9bd0545a |
| --- | --- | --- |
| CPU a purchase, ms | 3.72; 3.66; 3.74 | 3.75; 3.77; 3.60 |
| Allocated a purchase, KB | 431; 416; 445 | 449; 440; 433 |
| Answer-to-ack p50, ms | 11; 19; 7.6 | 11; 15; 19 |
| p99, ms | 61; 49; 22 | 40; 47; 85 |
| Seconds that the host made the CPUs wait | 83; 70; 36 | 73; 55; 97 |

The CPU is the same within these runs' spread. The latencies follow the host's waits, and say nothing about the code. The fixes were not timed one by one. By itself, the transcript adds about 7 KB to what the interpreter allocates.

This purchase has no archive, no children and no once calls over HTTP/1.1, so it pays for none of the fixes that cost most. Each of those has its cost in its own page under [bugs/](bugs/).

## The second pass

The same command, for 16faa6fc against df653e6b. The host made the CPUs wait for at most a second in each run.

| Each of three runs | 16faa6fc | df653e6b |
| --- | --- | --- |
| CPU a purchase, ms | 3.80; 3.48; 3.80 | 3.71; 3.78; 3.76 |
| Allocated a purchase, KB | 464; 471; 468 | 500; 497; 497 |
| Packets a purchase | 26.0; 27.3; 26.5 | 30.6; 30.1; 30.1 |
| Submit to first call p50, ms | 5.3; 4.5; 5.3 | 6.1; 6.4; 6.4 |
| Answer-to-ack p99, ms | 54; 13; 17 | 13; 16; 16 |

The packets and the slower start fit the round trip that each start now makes to the counter. No fix was timed alone.

## The third pass

The same command, for 31fe37a6 against 3ac2aa52, which has the order of inputs, the shared encoder and the turns of children. The host made the CPUs wait for under a second in each run.

| Each of three runs | 31fe37a6 | 3ac2aa52 |
| --- | --- | --- |
| CPU a purchase, ms | 3.83; 3.79; 3.54 | 3.91; 3.78; 4.02 |
| Allocated a purchase, KB | 498; 500; 502 | 501; 500; 497 |
| Packets a purchase | 30.1; 30.4; 30.9 | 30.0; 30.4; 29.3 |
| Submit to first call p50, ms | 6.2; 6.2; 5.6 | 6.6; 6.3; 7.5 |
| Answer-to-ack p99, ms | 58; 16; 12 | 21; 14; 18 |

The median CPU is 3% higher, and the ranges overlap. No fix was timed alone.
