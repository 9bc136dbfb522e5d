# The seal

This replaces the guard of [replay, retry or pause](replay-retry-or-pause.md) and the [spans of stale replies](stale-replies.md): the part that decides which replies a rerun may get.
The review that decides between replay, rerun and pause stays. The manual's page is [docs/rewinds.md](../docs/rewinds.md#the-seal).

## The problem

On release 0.6, with no fault at all, a yes to 900 bought at 90,000 in at least nine ways. Every reading of `ReplyGuard` had found more, and each was mended by itself.

An outside review of the design named the cause. The guard tried to prove an old reply harmless, from evidence that each kind of input had to remember to leave, and an input that left none passed.
It counted ten ways past the guard. Peeks extended no span, reservations and GETs were exempt, and a run that had ended "had asked nobody".

## The options

| Option | What was measured | Verdict |
| --- | --- | --- |
| Mend each case | Four readings had done that. | Lost. |
| Keep the guard, and remove its exemptions | A prototype ended the reported cases. Of nine new probes, three still gave wrong answers. It also left a hole on purpose: a late yes to old progress counted once the rerun had sent a new call with side effects. | Lost. [The patch](experiments/rewinds/guard-without-exemptions.patch) is kept. |
| **Ask only whether an input is new** | A spike of 37 lines ended those three probes, with no case written for them. | Built. |

## The rule

A cut of the journal that removes an output **seals** the workflow, at the position before that output. A sealed workflow is paused before it gets a message, a posted answer to an earlier run's call, or anything of the space that is not stock and may be newer than the seal.
An unknown date counts as newer. The one exception is the match for whose change it was cut. Only a waiver lifts the seal, and its position only moves back.

A run whose exception has found something new must find all else as the earlier runs did before their outputs. So it has either other data or a reply, and a wrong commit needs both.
A posted answer to an earlier run's call passes only if the rerun has found and said just what that run did ([bug 4480](bugs/4480-the-same-stock-buys-at-another-price.md)).

Every event passes `Conversation.pass` from `JournalTail.record`. That is a switch over the event's verb with no default, so a new kind of input does not compile until somebody has decided about it.
A match or a peek that has not told the gate what it found fails, and one that has no date for its tuples pauses.

## Where the spike had to change

The spike had run 16 classes of tests. We ran 118, and the simulation. Our first version failed 81 distinct cases, none of them by a wrong commit. Three changes to the rule came from those and from the seeds.

| What failed | The change | Why it is safe |
| --- | --- | --- |
| Two guests book one slot: each counts the bookings, asks a question and puts its own. The loser's count had found nothing, so it was paused. | A match that had found nothing is the exception too, if it precedes all of the workflow's outputs. | It is the same single match. After an output, what comes in place of nothing is the very shape of a reply, so that stays paused. |
| The example `Survey` reads one gauge after each of its reports. | The exception may repeat its read, as long as it finds the same. | The run has that tuple already. |
| Three dialogues that follow the habits: a late message lay in one mailbox, a pin failed, and the next confirmation in another mailbox paused them. | A cut that removes no output seals only the mailboxes in which a message has come. | Nothing was shown, so a later message cannot be for anything else. |

We did not add the exception that would have spared the most tests: all that a rerun reads before it speaks. That was the old guard's rule, and a loop that looks before it asks walks through it.

## Removals

Nothing dates the removal of a tuple, so an approver who takes away a "pending" tuple gave no reply ([bug 3273](bugs/3273-a-yes-that-is-no-reply.md)). Under the seal that is an unknown date: a sealed run is paused at a count, a list, or a look in vain.

| Option | Verdict |
| --- | --- |
| Date removals in a table of buckets on each shard | On a busy shard every bucket is always new. So it would be the rule below in production, and another one in tests. |
| Read again at the seal's snapshot | Exact for a day, but it needs a second way of reading for every kind of match. Not built. |
| Count only a look that an earlier run had seen succeed | It misses an approver who is faster than the first look, so it fails open. |
| **Any absence has an unknown date** | Built, in one line. About a quarter of the first failures came from it. |

## Wrong guesses

- **A sealed run gets only one new thing, so it is safe.** That was the spike's whole argument, and a tester broke it within ten minutes of our landing it ([bug 4240](bugs/4240-yes-is-the-exception.md)). Other data need not be new: it can be an older lot, or stock.
- **A cut at stock need not use up the exception.** We added that for seeds 500000000009, 16, 23 and 27, in which a party lost a seat and then its counter changed. That is the very shape of the bug above, so it went again, and the party's counter is now stock.
- **A cut removes an output if the hash of outputs differs from the stored one.** It also differs if the run had said something *before* the cut that had not left yet, such as a label of its last step. That sealed programs which follow the habits.
  The replay now notes whether it has passed through the stored hash.
- **A loaded run has shown all that it has said.** Not the labels of its last step, which travel with the commit. `changingEachMatch` found that at once.
- **A workflow that has slept must be rerun at once.** If its question has left by then, the rerun spares nobody anything, and now seals it. It is reviewed at its end instead, like any workflow that waits for a reply.
  That also ended the probe `ordered`, in which a message overtook a tuple while the rerun slept again.
- **The marks are needed to order inputs.** One use was left: just after a rerun, old answers must not overtake new tuples. That needs no stored state.

## What it costs

These went on by themselves on 0.6, and now need a waiver:

- A reply after a rerun that has repeated the same outputs, as when a changed policy has restarted a timeout.
- A message that came too late for its wait, if that wait runs again.
- A second changed tuple, a count or a look in vain, in a rerun past an output. Declaring them all with `asStock()` is the cure.
- A retry by hand or a migration that rolls back an output, even if nothing has changed.

So the manual has a third habit: no output after the match that binds. `changingEachMatch` shows a breach. It now also changes each match in the middle of a run, and rewrites the other tuples at the same time.
The examples pass it, but for the doctors' roster, which now declares its channel as stock.

The guard and its helpers had 1,241 lines in 0.6. `Seal` and `Conversation` now have about 870. Of the fields of `Doubt`, one is still read, and a seal has eight.
A workflow that is never cut pays for two more numbers in each append, and saves two hashes and a list of replies.

## What no rule can tell

Each row has two programs whose journals, calls and inputs are the same, event for event. The first must be stopped and the second must go on, so no rule of the runtime can serve both.

| Bug | Must be stopped | Must go on | The journal of both |
| --- | --- | --- | --- |
| 3273 `response` | An approver answers yes in the HTTP response. | A mail server answers "queued". | Read a price, make a call that does not name it, get a 200, commit the price. |
| 3273 `stock` | An approver puts a permit on a channel that is declared as stock. | A supplier delivers a lamp. | Read a price, call, take a newer tuple from stock, commit the price. The declaration is the program's own word that this is no reply. |
| 3271 `call` | The goods are shipped when the period for cancelling ends. | A reminder is mailed when a day ends. | Read, wait for a message, time out, send a call with side effects. |
| 3274 | After a waiver, the other branch wins a race. | An operator wants the order run with its new timeout. | The rerun has other timeouts, so it runs another race. It is paused first, and ships only on the operator's word. |
| 4480 | A rerun finds its request approved, and takes the price from a tariff by the hour. | A rerun finds a new counter, and shows a new time stamp. | Match, read the clock, show something, be cut at that match, find a new tuple, read the clock, commit. |
| K8 | An offer's expiry is brought forward, and an old reading of the clock passes it. | An order commits the time at which it was placed. | Read a tuple, read the clock, get a reply. A replay with a new clock would make every such commit differ. |

For 3271 `call` one could stop both. A rerun would then seal every approval that has had a harmless change before a reminder, and its yes would need an operator. For 3273 `response`, every counter with a mail after it would.

## How it is tested

`SealTest` has the probes of both reviews. `RandomApprovalsTest` crosses five ways of asking with ten ways of replying, and runs each story plainly, with guesses, in a sandbox, and evicted at every wait. All four must end alike.
The patches `question-may-move`, `reply-to-a-dropped-call`, `removal-is-no-reply`, `every-match-is-the-exception` and `reply-goes-to-any-wait` each break one clause of the rule.

The simulation's judge of dialogues excused nearly any pause of a dialogue that looks. It now demands a cause of the right kind: a change that matters, or for a seal a change that came before any reply and so restarts a timer.
Its check that no call with side effects follows an early sleep is back. Its dialogues still ask only by calls.
