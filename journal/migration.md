# Pausing and migrating workflows

## The problem

A purchase that had waited three days aborted on a bug that was fixed two days before. `replay --jar` showed that the fix
would work, and nothing could apply it. A chain of `startAfterCommit` never got a fix, and one malformed tuple killed each
consumer that met it.

## Who migrates

| Option | Verdict |
| --- | --- |
| Version marks in the code, as in Temporal's `patched` | Every fix leaves a branch behind for ever, and a mistake shows only when the workflow wakes. |
| The workflow's worker, on a wake | Wakes each sleeper, and adds states to the most intricate class. |
| A job that the cluster keeps, with a cursor | Needs replicated state and its own failover, to save running a command twice. |
| **Any node, with a compare-and-set** | Chosen. It reads the history, replays it, and sends one command that names the revision it read. |

The command has the same fence as an append, so nothing new had to be proved about answers, attempts or failovers. An answer
does not change the revision, and need not: the new program finds it in the call table. If the replay ends with every
branch waiting for an open call, the workflow stays parked, and a migration costs one read and one log entry.

A workflow that appends all the time would win every race. After three losses it is paused for the next try.

## Proving that no call is repeated

Following the journal is not enough. An open call has no event yet, and an answer that a rewind cut off has none any more.
So the check collects every key that the new code derives, and demands all that the call table holds.

| For answers that a rewind cut off | Verdict |
| --- | --- |
| Ignore them | The approver is asked twice, as soon as the stock is back. |
| Refuse if the journal does not lead to them | Safe, but refuses the *same code* for any workflow that is back at a take, or that once changed a request. |
| Run on against the live space | Cannot pass a take that blocks, which is the very case. |
| **Keep the journal that was cut, and replay that too** | Chosen. Every intent is appended with the events that led to it, so such a journal always exists. |

The copy is made only if the cut part made a call and the workflow goes on, and is bounded. Without it the check refuses.
The simulation redeploys programs that behave the same, and fails on any refusal.

Memos and cancelled calls are exempt. A memo can outlive events that were never appended, so no journal leads to it.

## What a pause records

A pause appends the events up to the failure, so that `show` and `replay` reach it, but no calls and no cancels. A failed
`join` cancels its siblings, and with them the approver's open call, which the fix will need.

Those events end with the joins that passed the exception up. Fixed code does not make them there, so a migration may cut
a tail of joins from a workflow that is paused on a failure. Appending nothing at a pause was simpler, but hid the failure.

## Malformed tuples

| Option | Verdict |
| --- | --- |
| Send the record's schema with each pattern | Turns every wildcard into a scan, and cannot run a constructor's checks. |
| Move the tuple to a dead-letter channel | A write that nobody asked for. It may be malformed only to this, older, program. |
| **The worker passes over it** | Chosen. Shards are unchanged. |

"No tuple fits" then needs two claims: at most m match, and each of the m malformed ones is still there. With the first
alone, replacing a malformed tuple by a good one goes unnoticed. `count` is the compromise: it opens only the oldest copies.

## Lists

Lists had no index, and came in the order of ids. Now each workflow has one entry, keyed by state and start time, so ten
paused workflows are found among millions. It costs two puts and two deletes in a workflow's life, of about 60 bytes each.
An event's time is stored only if it differs from that of the event before.

## 50,000 at once

`bench migration` at `0b850e2`, beside 500 purchases a second, with nodes on 12 cores. The node that the command talked to was killed a
third of the way. Two runs took 21.3 and 19.9 s, left no workflow behind, and repeated none of their calls. The other purchases paid for it: their
p99 rose from 7.2 and 8.4 ms to 33 and 41 ms before the kill, and to 38 and 50 ms over the whole migration.

## What went wrong

- A failed compare-and-set was taken to mean that nothing had changed. It may be the repeat of a request whose reply was lost, so a workflow
  that was moved and then ended was reported as `ended`. The result now follows from the program that the workflow has.
- The first check took its checkpoint after running ahead, so a long journal never got one: 5,501 events were replayed on
  the next load. It now stops at the journal's end first.
- The simulation paused a *transaction*, whose client then waited for ever. Transactions can no longer be paused.
