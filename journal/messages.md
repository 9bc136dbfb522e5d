# Messages

## The problem

A client could reach a running workflow only through a tuple. That is not checked against a record, gets no reply, stays behind if the workflow ends, and needs a commit of its own.
So an amendment that must be refused once a purchase is approved needed a second store.

## Where a message lives

| As | Verdict |
| --- | --- |
| A tuple on a channel of the workflow's own | A take reserves nothing, and a choice that passes over the channel is rewound by each later message. The reply has no way back. |
| An event of the journal | A rewind cuts the journal, and would erase what a client was told is durable. |
| A table of its own at the home | Wakes, loads, the fencing of workers, splits, backups and purges would each have to learn it. |
| The answer to a call that `receive` makes | A wait has one call or timer, so a choice could not have both. And a cancelled call would lose its message. |
| An entry of the call table that is born with its answer | Chosen. All of the above knows answers already, and the order among them survives a rewind. |

Only the last was built. Its delivery is an event that puts a private tuple, whether or not a branch waits, so joins, choices and timeouts needed no change.
The tuple is only the message's number, which keeps bodies out of checkpoints. `Fork.ended()` is a private tuple too, put only for a branch that somebody watches.

The price is that messages stay for the workflow's life, so there is a limit of 5,000.

## A reply is a call

`flow.reply` waits for an intent that the home answers at once with its own request. So the ledger, the check before a call, migrations and the pause after a restore treat it as any deed, with no new rule.
A reply that did not wait would have needed a second gate, since the ledger holds back only what a branch waits for. Waiting costs one wake, and limits one branch to a reply for each replicated write.

Its key hashes its text, so another reply to the same message is a new deed while the old one is owed: a conflict.

The client's request is two: the send, which takes a permit as an answer does, and a long poll, which takes none. The first message that is on its way to the log is shown to the worker early,
so it and its reply share one write. Later ones are not, since their numbers depend on whether the first is refused.

## What went wrong

- **A rewind gave the reply to a second question to the first wait**, as [with tuples](bugs/422-reply-to-a-question-during-a-rewind.md). The design had said that order after a rewind comes free, but a restarted timer has no place among the old answers.
  The same follow-ups were applied at first, by holding back the delivery. [Another rule](late-messages.md) has replaced them.
- **Places cannot say which came first.** That rule first compared the message's place with the memo's. A memo moves whenever it is rewritten, and one seed of several hundred committed a wrong answer. A follow-up now counts the messages that its run had been given.
- **A timer could overtake a message**, if the wake with the message was lost. The home now refuses such an append. Found by reading.
- **Each message voids a migration's check**, so a stream of them could do that for ever. A workflow that is paused as `migrating` takes none.
- **A check that overran let the body in**, as it does for an input. But a message that does not fit throws in a workflow that may be days old. It is now [checked in a sandbox](bugs/570-message-of-a-suspect-unchecked.md).

## Times

[`run`](experiments/messages/run) sends one message at a time to three nodes with eight shards. The nodes and the client shared three cores of a crowded machine. Each row has three rounds of 500, and every reply was checked.

| Workflows | Through | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 10 | HTTP, to any node | 4.0, 3.9, 5.8 | 10, 9, 15 |
| 10 | The Java client | 4.7, 3.7, 2.9 | 10, 12, 9 |
| 1,000,000 parked, at first | HTTP, to any node | 11.7, 11.6, 12.7 | 14, 14, 18 |
| 1,000,000 parked, at first | The Java client | 11.0, 11.9, 11.9 | 14, 17, 19 |
| 1,000,000 parked | HTTP, to any node | 2.7, 2.6, 3.0 | 8, 6, 7 |
| 1,000,000 parked | The Java client | 2.0, 2.4, 2.1 | 4, 5, 5 |

The 11 ms were too even to be the load. A worker that must load drops the answers that it was shown early, and got them again only once their batch had timed out and was applied.
The home now sends them again with the load. That is the only change between those rows, with one run of each. It applies to a service's answer for an evicted workflow too, which was not timed.

The command takes 1.1 s, nearly all of it the start of a JVM. A workflow's fifth thousand of messages is no slower than its first. A thousand at once to one workflow are answered in 0.9 s.

[`faults.py`](experiments/messages/faults.py) froze and killed each of three nodes, and split four shards into eight, under twelve senders. All 5,138 replies were right, and in the order of real time.
