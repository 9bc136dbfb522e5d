# Where the time goes

## The questions, written before any machine was borrowed

One machine cannot answer these, since its packets are nearly free and it cannot hold 300 nodes with their load.

| Question | The smallest cluster that answers it |
| --- | --- |
| At the brief's peak on six machines, in which phase does a purchase wait, and what are the machines doing meanwhile? | Six machines of 4 cores, and three of 8 for the load |
| The same at the brief's full size, 300 nodes and 64 shards. What gives out first when the rate is raised? Which machines are last when a million parked branches are answered, and why? | 300 machines of 3 cores, and eight of 8 for the load |
