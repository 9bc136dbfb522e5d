# What "never fetched twice" can mean

We promise that a resumed branch reuses its outside responses and never fetches them twice. Read as "each request reaches the
service exactly once", nobody can keep that: a sender that dies between sending and recording leaves no way to tell whether
the request arrived. This entry is an argument, checked by tests; there was nothing to measure.

**What we keep: an answer that was recorded is never fetched again, by a failover or by a rewind. For the gap before it is
recorded, the author chooses.**

| | In the gap | The service may see | The program may see |
| --- | --- | --- | --- |
| Always send again | Sent again | Duplicates, though we said "never" | An answer |
| **Once** (the default) | Not sent again | No request, or one | `LOST` |
| **Keyed** | Sent again, with the same key and bytes | Repeats of one key | An answer |

Once is the default because it is the choice that cannot surprise a service that we know nothing about.

## Rewinds are the harder half

A failover replays the journal, so the answers are simply there. A rewind *cuts* the journal, and the approver's answer lies
in the part that is cut. So calls live in a table outside it, and the question is when a call after a rewind is "the same".

| A call is known by | What goes wrong |
| --- | --- |
| Its number in the workflow | Branches interleave differently after a rewind, and answers go to the wrong calls. |
| Its branch, and its number there | The request may have changed. An approval of one amount would be applied to another. |
| Its request alone | Two branches that ask the same, or a loop that polls, would share one answer. |
| **Its branch's place in the tree, the operation, the request, and how often that branch has asked just that** | Chosen. |

These are hashed with a secret of the workflow's, so the key can also serve as the idempotency key and in the reply token.
The consequence for authors: a request that quotes something observed is a new call if that observation changes. The old call
was made and stays made. That is why a call is only sent once its claims have been checked, and why there is
`callAfterCommit`.

What else has to survive for the same calls to be made again:

- **The order of answers.** "The first three quotes" must be the same three. The table keeps the order of arrival, and an
  answer is fed only when no branch can run, so every branch has reached its call before the first is fed.
- **Time and chance.** `now()` is an entry in the same table, and random numbers derive from the secret. Otherwise a request
  with a timestamp in it would be new at each rewind.
- **Calls that the rewound program has not reached yet.** It is tempting to cancel every open call that no branch waits for.
  But after a rewind that is true of the approver's call too, until the program gets back to it. So only an explicit
  cancellation cancels, and a call that the new run never makes again stays open until the workflow ends.

A cancellation is no answer. A timed take that succeeded has cancelled its timer, and if it is rewound and
now has to wait, the timer starts afresh. A cancelled keyed call that is wanted again is sent again, and a once call is `LOST`.

A branch's place in the tree proved not to be enough, since a rewind can move it. [Bug 1](bugs/01-rewind-repeats-a-call.md) says what was added.

`ExecutionTest` shows the answers, their order, time and chance surviving a rewind, and a changed request being a new call.
`ProbesTest` rewinds twenty increments of one counter and counts twenty calls.
