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

## No wait is recognised any more

That version knew a wait by its branch, its patterns and its number. A rewind that changed one of them [gave it the late tuple](bugs/250-late-reply-goes-to-a-moved-wait.md).

No better name can mend that. The old run is "W1 times out, W2 takes". A new run's second wait may be W2, or W1 behind an added wait, and up to there both runs ask for the same things.
So the burden of proof was turned round: the memo is now on the tuple, and every match must show that it is *not* one of the waits that timed out.

| Proof that was weighed | Verdict |
| --- | --- |
| This run has had as many timeouts | Wrong with an added wait. It is used only to choose where to pause, and where a waived tuple goes. |
| The wait is at the same line as the take | Wrong for a loop over a list, and after a migration. The ledger gave up lines for the same reason. |
| No later wait takes it: pass over it to the end | A loop never ends, and sends reminders for ever. |
| This run has had the very same timeouts | Chosen. The ledger keeps a timer only for the same past, so this is no guess. It covers every rewind that goes to after the timeouts, or to another branch. |
| The match follows the same deed as the take, and no timed-out wait did | Chosen. That deed is what the outside world replied to. "The same or a later deed" would give the yes to a third question. |
| The same for a question, after as many timeouts | Chosen, so that reminders may be questions. A call that a fork begins with counts for the parent, so they may be spawned too. |

Once a tuple has been taken again by the proof of a call, only a call is proof for it. The timeouts of that second run may be none at all, and a third run would have had those at once.

Without proof, a wait passes over the tuple while that deed is owed, or while timeouts are missing. After that the workflow is paused as `conflict`. The waiver is a memo that the pause lists as owed.

**The price:** two waits with no call between them, or a loop that only polls, now pause if a match *before* the timeouts turns false *after* the take. They used to go on, rightly where the program's shape had not changed.

A choice that passes over a late tuple and gets another alternative claims what a timeout claims. Its finding says so, since a replay must claim the same.

A rewind that loads its history used to forget the memos that the home did not have yet. The check that follows a take comes before its append, so that needed no fault in a long or sandboxed workflow. The worker now carries them over.

On the way, a test found an older fault. A checkpoint that was taken after the root had returned forgot that, and the workflow then aborted as `deadlock`. None is taken there now.

## What is left

- Equal calls are told apart by their order. If a new run adds an equal call and a wait before the others, the tuple goes to the wait after the same *number* of them.
- A take that has not reached the home is forgotten if its worker dies. Nothing outside has learned of such a take, and if a deed came between the waits, the rule for owed deeds covers it.
- [From 30,000 memos on](bugs/421-late-tuples-are-forgotten.md), any undone timeout pauses the workflow.
- [A wait may pass over its own tuple](bugs/420-deed-after-a-false-timeout.md), and the workflow is then paused before its next deed.
- [An untaken reply to any call that is cut off](bugs/422-reply-to-a-question-during-a-rewind.md) needs proof too. That has replaced the rule for owed deeds.
- A wait that timed out before a checkpoint of format 8 keeps its strict claim.
