# Fitting a container

**All that a node keeps outside its heap has a bound, and it starts only as many sandboxes as fit.**

The chart gives a node 4 GiB, and the heap takes 1.6. Reading the code showed what else could grow. No node was seen to be killed.

| | Before, in MiB | Now |
| --- | --- | --- |
| Memtables | 96 for each replica: 1,632 with 16 shards | Half of one cache, which is a third of the heap: 546 in all |
| Filters and indexes | 12 for each GB of state | In that cache |
| Sandboxes | Four of 537 on a large machine, whose cores a pod sees | As many as the rest leaves: two |
| Packets for slow peers | 64 for each link | 64 for each lane, and 4 for each link |
| The first size of the heap | Up to 768, even above its 40% | Within the 40% |

## Filters

[Lookups.java](experiments/memory/Lookups.java) looks up absent keys in five sorted runs. Three runs each, on busy cores, in µs of CPU:

| Filters and indexes | Each lookup |
| --- | --- |
| Outside the cache, as before | 2.4 to 2.7 |
| In it, whole | 3.2 to 3.9 |
| **In it, in parts of 4 KiB** | 5.3 to 5.5; 12 to 14 if they do not fit |
| In parts of 64 KiB | 4.8 to 5.3; 26 to 29 if they do not fit |

Whole ones are cheaper until they no longer fit. Then each lookup reads most of a megabyte, on the lane. So the bound costs about 3 µs for each lookup that reaches RocksDB's files,
and less for files of level 0, whose parts are pinned. What that comes to for a purchase was not measured.

## What was not done

`-XX:MaxDirectMemorySize` would only make the node end sooner than the kernel would. The buffers are bounded where they are filled.
A smaller heap for sandboxes would pause programs that run today.

## Measured

[peak.py](experiments/memory/peak.py) puts 1 GB on 16 shards, and freezes one node for 10 s. Beyond the heap, the nodes peaked at 590, 586 and 889 MiB before, and at 557, 550 and 1,128 after, once each.
The third is the one that was frozen. Why it rose was not traced; the larger cache is my guess. The plan allows 1,331 without sandboxes. At 14 MB a second this load never filled the old memtables, so
only `TuningTest` shows their bound. The allowances for the JVM (400), a sandbox's JVM (128) and a lane's buffers (80) are estimates. No run had a real limit of a control group.
