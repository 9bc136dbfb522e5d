# Six machines, and 300 cores

## The questions, written before any machine was borrowed

One machine cannot answer these, since its packets are nearly free, and 32 cores cannot hold both such a cluster and its load.

| Question | The smallest cluster that answers it |
| --- | --- |
| Do six machines of 4 cores carry Tidewell's peak with a p99 within 50 ms, also with one dead? If not, what is the limit? | Those six, and three of 8 cores for load and stubs |
| Does pipelining the log still win where packets are dear? | The same, with c80dc072 and this build in turn |
| Do 300 cores carry 50,000 purchases a second within 100 ms? Does the hot leader's lane or its network give out? | 75 machines of 4 cores, and about 20 for the load. Only once the hot item's holds are combined |
