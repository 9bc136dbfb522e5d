# Leads piled up on busy machines, while others led nothing

**Found by** our own runs on 300 machines, and again by an outside review on 78.

**How it showed.** Two machines that led nearly three shards each were the homes of 65% of the slowest purchases, and the p99 was 23 s. After a power cut, 62 nodes were set aside in two minutes, which slowed the recovery.
Under overload, nodes stayed set aside although the others were as slow.

**The cause.** Only a follower can take a lead, and every follower led another shard. Its second lead made it lag, so it was set aside in turn. And a node's backlog was judged like a fault of its machine.

**The fix.** A lead passes along a chain of handovers to an idle machine, and nobody is set aside for a backlog that the whole cluster has. [The design](../idle-machines.md) has the options, the costs and the wrong guesses.

**The tests.** `UnevenMachinesTest` counts verdicts, handovers, copies and shared leads on 78 and 300 modelled machines. The old code is over its limits for copies and for shared leads in every seed, and in recovery and overload it sets dozens of nodes aside.
`SlowNodeTest` has a chain, steal and a restart on whole nodes, and `OutlierDetectorTest` the rules for overload.

**Why the tests missed it.** They slowed one node of at most nine, or asked only that a layout be even. None counted what a large cluster does over minutes.
