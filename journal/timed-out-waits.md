# What a timed-out wait claims

## The problem

A workflow asked a buyer two questions, with the replies on one channel. The first wait timed out, and the buyer said yes to the second question.
At the commit the first wait claimed "the channel is empty", as a failed `tryTake` does. That was false, so the workflow was rewound, and the yes bought
the insurance. In the same way a loop that had sent three reminders committed a count of 0. A script showed it on one node, with no fault.

Both results are serializable. They are still wrong, because a timeout is an outside event, and the buyer had seen its consequence.

## The options

| A timed-out wait claims | Outcome |
| --- | --- |
| That nothing matches at the commit | The bug. |
| Nothing | "If nobody has put it in time, put it" can put a second copy. Planted as `timeout-claims-nothing`. |
| That nothing matches beyond the copies that the workflow takes later | Chosen. A spare copy still rewinds it. |

A later `read` earns no allowance, since the copy stays. So a loop that *reads* and reminds is rewound when its tuple comes, and then owes its reminders.

## What that took

`ExpiredWaits` has the claim. Each of these points was a wrong first idea.

- **The claim is not checked along the way.** The reply may come while the workflow is between its two waits, and a check before a call would see a spare copy.
  So the claim counts only at a commit or an abort. A pause decides nothing, and leaves it out.
- **But it is checked once, strictly.** The wait's last read is provisional, and may miss a commit that was acknowledged before the timer fired.
  Without a check, the reply to the *first* question could go to the second wait. That check now comes before any append, even one with no call.
- **Takes are counted by their low-water mark.** A sum counts a copy twice if it is taken, put back and taken again. The net change misses one that is put back.
  A cancelled branch's takes stop counting. Nothing is tracked for a channel before its first timeout, so a purchase pays nothing.
- **A spare copy goes to the last wait that timed out**, if that wait takes. Going to the first would cut off all three reminders.

## Rewinds

The claim alone mends the script, and leaves two ways to the same wrong result. A rewind to an *earlier* match starts the first wait again, and the yes is there.
And a rewind for a spare copy lets the first wait take the oldest tuple, which is the yes. So `LateTuples` keeps memos in the call table: which waits have timed out, and which tuples were taken after that.

| In a new run, a wait that had timed out | Outcome |
| --- | --- |
| Sees nothing until it times out again | A polling loop that has waited ten hours would ignore its tuple for ten more. Rejected by argument. |
| Passes over what later waits have taken | Keeps the promise. But a reply that comes *during* the new run goes to the first wait, though the second question has been sent. |
| The second, and the first while a deed is owed | Chosen. A rewound loop then commits the reminders that it sent, with no conflict. |

The first version could rewind for ever. A cancelled branch took the spare copy in every run, so the wait passed over it in every run. `whatACancelledBranchTookIsSpare` found it.
Now a wait that is rewound to, and finds only what it must pass over, stores that fact, and passes over nothing the next time.

The second version could too, and the simulation found that. In a sandbox every rewind loads the home's journal. With no append in between, the rewind for a spare copy brought back an
older run's stale match, and the rewind for that match made the wait pass over the copy again. So a timeout that has passed over a tuple is now appended before the run goes on.
The first test for it passed without the fix, since its take made an attempt to commit, which is an append. It reads now.

Random scripts then found [two more such loops](bugs/timeouts-rewind-for-ever.md), with cancelled branches and with choices.

## What is left

- A choice that a spare copy serves after all gets its first alternative that is there, even one that came late.
- A wait is known by its branch, its patterns, and its number among the timed waits for those. If a rewind changes one of these, [it can get the late tuple](bugs/250-late-reply-goes-to-a-moved-wait.md).
- A take that has not reached the home is forgotten if the rewind has to load an earlier checkpoint. Nothing outside has learned of such a take.
- A wait that timed out before a checkpoint of format 8 keeps its strict claim.
