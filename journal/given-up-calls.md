# Taking back a call that is given up

A home stops counting a call when it is cancelled, rewound, handed over or answered by a post. Its sender kept the request until the service responded ([the bug](bugs/3152-cancelled-calls-stay-at-their-sender.md)).

| Option | Why, or why not |
| --- | --- |
| The home tells the sender | It is the quickest. But the message can be lost, a new leader does not know what the old one has sent, and a home of release 0.6 sends none. So it needs the next option as well. Not built. |
| The sender asks the home | Chosen. The question exists already (`Await.given_by`), a confirmed leader answers it, and it covers every way in which a call can end. |
| A default timeout | It would change what programs see, and an hour's timeout is no bound. Not built. |

The sender asks after 1 s, and then at intervals that double up to 16 s. So a call that is answered within a second costs no message, and a request is kept in vain for about as long as it was wanted and counted.
At the longest interval a lane asks at most 1,024 questions a second, since each loads a workflow. What is not bounded by the budget is the requests of the last second or so.

The transport learns of it through `Post.takenBack`, which it reads in the sweep that already looks for timeouts. The sender then reports a broken attempt, which the home ignores. If a wanted call were ever taken back, it would so be retried or reported as lost, and would not hang.

**Wrong guesses.** The question looked cheap, but the home read every open request from its store to answer it. `MemoryBudgetTest` showed 11 MB read in two minutes for five calls. It now reads only their keys. The questions also kept each such workflow in the cache, and no longer do.

Closing every such request at once looked right. But a call with `onCancel` that is cancelled while its 202 is on the way gets its notice only if that 202 is read. Those requests stay for another minute, up to 256 and 4 MiB on a lane.
