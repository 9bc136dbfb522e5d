# Looking without binding: `peek` and `receivedAt`

## The problem

Every read bound a workflow until its commit. A trial wrote a purchase that showed its approver the remaining budget. Of 100 purchases on one cost centre, 1 committed and 99 were paused, since each commit changed what the others had shown.
The only way to read "the price when the order was raised" was to register the cluster as its own outside service. And `now()` after `receive` recorded when the workflow took an approval, which after a rewind was five days late.

## What a peek sees of the workflow's own effects

| Option | For | Against |
| --- | --- | --- |
| Committed tuples and staged effects, as `tryRead` does | One rule for all reads | Staged effects follow from matches. After a rewind the recorded answer would show a tuple that only an abandoned run had put, or the peek could not be the same in every run. |
| **Committed tuples only** | It is a plain question to the outside, and its answer is a fact that any client could have read | `put` and then `peek` does not show the put |

We chose the second. A private channel has nothing committed and no claims, so there a peek is a `tryRead`.

## How it is recorded

The tuple is in the journal's event, which a replay and `fermata show` read, and in a memo of the call table, which outlasts a rewind. Its bytes count towards the limit on answers.

| The memo's key | Result |
| --- | --- |
| The branch's past, as for `now()` | Rejected. Any renamed record upstream would read the price anew, and the mail that names it would change. |
| The pattern, and a count over the whole workflow | Rejected. It survives forks that move, but two branches that peek at one pattern could swap their answers when a retry changes their order. |
| **The branch's place among the forks, the pattern, and how often the branch has peeked at it** | Chosen. A branch that a rewind has moved peeks anew. If it had told anybody the old value, the rule of rewinds pauses it. |

A peek that follows a call which a retry has added [reads anew](replay-retry-or-pause.md#two-false-timeouts-that-a-fourth-reading-found).

No later check corrects a peek, which has three consequences.

- The read is linearizable. It has a page cache of its own, and uses neither a guess, nor a read-only workflow's snapshot, nor the position of a retry after a limit.
- A shard's refusal of a pattern as too costly ends the workflow. An ordinary match takes that refusal for an empty page and leaves the truth to its check.
- The claims that led to a peek are checked first, as they are before a call. A worker may guess that `take(signal)` succeeds. A peek behind that guess would keep a price from before the signal really came. This costs one check and one append, and only if a match has been made since the last check.

## Where a message's time is kept

The obvious design was a fourth component of the record `Message`. It would have stopped record patterns from compiling, changed the text and the JSON of a message in workflows that are parked, and left the messages in stored checkpoints without a time.
So `receivedAt()` asks the running workflow, through `api.spi.MessageTimes`, and the answer comes from the envelope. Every release with messages has stored the time there.

`Channels.asStock()` did add a component, as namespaces had done before. Nobody deconstructs a channel, and the component is left out of its text and its hash.

## A wrong guess

The first test of the check before a peek ran in the test kit, and passed with the check removed: its worker never guessed. `PeeksTest` now plays the worker itself.

## Checks on real nodes

These were run by hand, on three nodes and three cores.

- One client replaced a counter in a loop, while eight started workflows that peeked at it. The leader of the counter's shard was frozen twice for 5 s, and then killed. All 2,210 peeks lay between the last value acknowledged before their start and the last one sent, and none was rewound.
- Release 804cb734 received a message and held it across a checkpoint. After the upgrade and a migration, `receivedAt()` gave a time within the 192 ms of the request that had sent it.
