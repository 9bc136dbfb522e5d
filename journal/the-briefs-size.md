# The brief's size: fewer packets, and a cluster that rests

## The questions, written before any machine was borrowed

On 78 machines a purchase took 9.3 ms of CPU, where it takes 2 ms on three nodes of one machine. Packets on one machine are nearly free, and its threads wake cheaply, so it cannot say where the rest goes.

| Question | The smallest cluster that answers it |
| --- | --- |
| At 78 purchases a second for each shard, on what does a real machine of 3 cores spend its CPU? Does one lane, or another collector, do better there? | 21 machines of 3 cores with 21 shards, and two of 8 for the load |
| Against `3235b326`, in three alternating runs each: the peak's p50 and p99, the highest rate, the tail beyond it, packets and CPU. Do refusals end within 30 s after a power cut? | 78 machines of 3 cores with 64 shards, and ten of 8 for the load |
| At the brief's full size, with a million parked branches, kills and a power cut, does every promise hold, and is the p99 of 23 s gone? | 300 machines of 3 cores, and eight of 8 for the load |
