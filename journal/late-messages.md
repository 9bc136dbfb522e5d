# Messages and restarted timers

## The problem

After a rewind, answers come in their old order and at once, but timers start again. So a message overtakes the timeouts that it came after.
The first remedy borrowed the [follow-ups of tuples](bugs/422-reply-to-a-question-during-a-rewind.md). It knew only a timed `receive` that a call had followed,
and [paused a poller](bugs/573-polling-listener-is-paused.md) whose call was another branch's.

`RandomListenersTest` was written before any fix. Its programs have three branches, and give up on a mailbox in six ways. With 40 seeds:

| A rewind that changes nothing | Paused | Gave a message to another wait |
| --- | --- | --- |
| At the end | 22 | 10 |
| Midway | 15 | 2, each the reply to a later call |

Six more of those runs failed by a mistake in the test. So what was listed as a needless pause was also [a wrong answer](bugs/670-a-message-overtakes-restarted-timers.md), in the very pattern that the manual recommended.

## The rule

A *miss* is a match that looked at a mailbox and ended before its next message. It is a *timeout* if it found nothing, or a timer led to its end.
A run gets a message only once it has had as many timeouts since the message before, and the calls that followed are made again. No wait is recognised, as elsewhere.

Meanwhile the run waits for the restarts of timers that had fired before the message, and whatever came after the message waits too.
If there is no such timer and a branch needs the message, the workflow is paused.

## The options

Only the last two were built. The others fell to a counterexample on paper.

| Option | Verdict |
| --- | --- |
| Close a follow-up when the other branch's call is made again | Mends the pause, and leaves every wrong answer. |
| Record timeouts like messages, and give them to the new run at once | No delay. But two readings of `now()` would show a timer that fired early, and a sleep in another branch would fall behind. |
| Keep every answer behind every restarted timer | Exact for a run that is the same. It proves nothing about one with an added wait, and delays workflows without messages. |
| Count timeouts, and nothing else | With one more wait, the second question's reply goes to the first. |
| Hold a message only if a call or a report followed the timeout | Spares a loop that only polls. But a bid that came after its deadline would count as timely. |
| Count misses for each branch, and require the calls | Passed the model, but paused a listener that the new run forks elsewhere: 10 of 45 seeds of the simulation. |
| Count them for each mailbox, and require the calls | Chosen. |

## What went wrong

- Holding only the message lets a later answer win the choice that the message had won. Hence all later answers wait.
- The check for a new deed ran only once all branches waited, so the end of a slice let the deed out. `MessagesTest` showed that with a checkpoint at every wait.
- With the rule alone, 1 of 180 runs still paused: [one branch got ahead of another](bugs/671-a-branch-gets-ahead.md).
- The model first let a call race a timeout too. Its old answer then wins the race that it had lost, and 6 of 120 runs paused. That needs no message, and the manual lists it
  among the causes of a conflict, so it was taken out of the model. The third option would mend it.

## Cost

- A loop that only polls gets its message late after a rewind, by as many polls as it had made. It used to get it at once.
- While a run catches up, its other mailboxes and the answers to its new calls wait too.
- A message has a memo if it was missed and any timer had fired. A call that follows a timeout stores 8 more bytes.

## A hang that the rule brought (760)

A debt held back a moved listener's new timer, while the timer that would pay the debt waited behind that listener's message. A debt now spares the timers that a held message waits for. `CatchingUpTest` has it.
A reply on a second mailbox that may be for either of two waits (761) does not pause the run at once, since later messages are judged only when it has caught up with the first.
