# One transcript for all inputs

This rule has been replaced by [replay, retry or pause](replay-retry-or-pause.md), and its classes are deleted.

This replaces the rules of [timed-out-waits.md](timed-out-waits.md) and [late-messages.md](late-messages.md) for what a rewound run is given. What a timed-out wait *claims* is unchanged.

## Why

Each kind of input kept its order through a rewind in its own way. Answers had their places in the call table, matches had turns, late tuples had proofs, and messages had counts of misses.
Nothing checked the result. Eight bugs had each got a rule of their own, and then models that wrote none of the code found thirteen more (801, 802, 804 to 813, 817). None needed a fault.

Deeds became safe when one small check guarded them. Replies now have the same: **a reply reaches only a run that has repeated all that came before it.**

A throwaway model in Python compared rules on about 9,500 rewound programs. Restarting timers and giving old inputs at once left 3,528 wrong. Replaying in virtual time left 6,184, since it fires timers early.
One queue with six clauses left 596. A transcript left 11, and with its ordering broken on purpose it left 3, where the same without the check left 3,191.

## The parts

| Class | Job |
| --- | --- |
| `Transcript` | Has a line for each answer, timer, message and match that may wait, and stores them |
| `OldLines` | The lines that rewinds have cut off. Timers and replies bind, and the rest are hints |
| `Inputs`, `Outputs` | What a line says: the wait, all that listened, and a sum of all calls and reports so far |
| `ReplyCheck` | Every input passes it. It repeats a line, departs, or is refused |
| `InputOrder`, `SpaceReader` | Give the old inputs in their old order. They only avoid pauses |

A reply that has not found its wait holds back new deeds and the commit, as an owed deed does. It also holds back an abort, if a timer has been repeated or a mailbox was missed since the rewind.
So "sold out" still aborts, and "no reply" does not.

## Where the code differs from the model

- **Lines are stored with each drain, not at the rewind.** A retry by hand, a migration, a sandbox and the retry after a limit all cut the journal without `Execution.rewind`.
  Now a load sees that the journal is shorter than the transcript says, whoever cut it. A transcript of nothing but answers is not stored, since the call table has their order.
- **Calls have no lines.** A line holds their sum, and the call table knows which calls a run has not made again.
- **A changed run goes on following** while no reply is left. So a call that lost to a timer loses again after a changed quote. A new call stands in for one that is skipped.
- **A timeout that no output has followed is not cut off.** It still holds back the answers that it overtook, but its waits listen again.
- **A run that catches up shows no old labels.** An existing test found this: an approver who is shown again says yes, and the yes would go to the next approver's wait.
- **A new reply that is held back is a debt too.** Another existing test found this. A loop with a deadline from the clock repeated one timeout, ran out of time, and sent "none" while the reply was there.
  So listeners peek while they are held.
- **Equal waits with no call between them are told apart by how far the code has moved** from one to the next. The first try used the whole stack, and the simulation paused a listener that had moved into a fork.
- **A wait with no time left gets a timer of 1 ms** once the run has read the clock, and an event says so. Otherwise a deadline from before the match would turn a timely reply into a timeout.
  The first try let such a match take its old reply at once. That missed answers, and waits that had timed out (940 to 942).
- **A timer's length counts** unless the run has read the clock.

## The price

More changed conversations pause. These calls are known to ask nobody, and do not count: GET and HEAD, tickets, votes, and calls after which an ended run neither listened nor read the clock.

It is tempting to excuse every question that the cut-off run had not yet listened after. But "quote at this price, mail the approver, wait" looks exactly like "ask for a yes to this price, write a log, wait".
In the second, the yes to the old price would buy at the new one. So both pause.

A polling loop repeats its polls in real time before it gets its old reply, and other mailboxes wait meanwhile.
A workflow with a timer, a message or a waiting match stores two or three more memos with each append, of about 1 KB together. Each call is hashed once more.

## What it cannot do

- A tuple that counts as data can move after a departure. A reply looks just like a job, unless its pattern names the workflow.
- Two rounds of one loop with no output between them are the same wait.
- It has no line for a reply that no run has had. [The order of questions](order-of-questions.md) and [the order of arrival](order-of-arrival.md) cover those.
- Beyond 60,000 lines and picked tuples nothing more is noted, and the next new reply after a rewind pauses the workflow.

## Older workflows

A checkpoint of an earlier release has no sum of outputs, so it is skipped, and the replay writes the transcript. If that release had rewound the workflow, its cut-off calls count as not made again,
and its cut-off timers as lost timeouts. Either pauses it at its next reply.
