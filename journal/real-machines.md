# The peak on real machines, with a death

## The questions, written before any machine was borrowed

One machine cannot answer these. Its packets are nearly free, a dead process there resets its connections, and 32 cores cannot hold the nodes with their load.

| Question | The smallest cluster that answers it |
| --- | --- |
| With TLS and a real token store, what do six machines make of the brief's peak, and of the silent death of one? Is today's code better there than `804cb734`? Which of lanes, shards and packets sets the limit? | Six machines of 4 cores, and three of 8 for the load. Both builds run on the same machines |
| Does every promise hold when machines really lose their unsynced writes under load: one, a zone, and then all, with their tokens in an S3 server? | The same |
| The lanes there wait for a core almost as long as they run. Do priorities, time slices, pinning, fewer lanes or a larger heap cure that? | The same |
| On 300 cores, what sets the p99 at 50,000 a second today, and what does the loss of a zone cost at 30,000? | 37 machines of 8 cores, and twelve of 8 for the load |
| At the brief's size, with a million branches parked, does every promise hold under kills and power cuts, and how long do the peak's purchases wait? What did the quicker positions gain there? | 300 machines of 3 cores, and eight of 8 for the load |
| The 300 machines refused starts beside idle lanes. Is that the machines, or did the changes to admission make it worse? And how do today's code and `804cb734` compare, warm, across a death? | Six machines of 4 cores and three of 8, with all three builds in turn |
