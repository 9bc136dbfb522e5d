# The races of messages, on real nodes

A tester who wrote none of the code of messages ran [`races.py`](../experiments/messages/races.py) at 21d00e61, after its own fixes.
Three nodes with four shards shared three crowded cores. Each was frozen once and killed once, while 27 conversations went on at a time, with two senders for each mailbox.

Every message that was not refused as unfit was sent again after its workflow's end. Both answers were compared with the workflow's result, which lists what it took and replied.
**No message was lost, taken twice or taken out of order, and no sender was told anything untrue,** in 488 workflows with 6,480 messages.

| Race | Workflows | What senders were told |
| --- | --- | --- |
| A message against the commit | 116 | 317 were answered, 36 ended unread, and 722 came too late to be recorded |
| A rewind changes a reply | 70, with 92 rewinds | 47 were paused as `conflict`. Each sender still got the first reply after the waiver |
| A branch takes a message, and is cancelled | 75 | 225 stayed taken and unanswered. Of 55 branches that were cancelled inside `flow.reply`, 24 had given the answer |
| A migration against messages that only the old code can read | 145 | 99 were migrated, and 46 refused for a recorded message. None had a message that its code could not read |
| Rewinds of two branches that receive | 60, with 68 rewinds | None was paused |
| The same with timeouts | 22, with 125 rewinds | **20 were paused needlessly**: [bug 573](../bugs/573-polling-listener-is-paused.md), which is open |

Some of the migrated workflows held 4.8 MB, or ran in a sandbox. Four messages had a constructor that is made to be too slow for a lane, and the three bad ones got 400.

The script reported two further workflows as wrong. They compute for each message so as to need a sandbox, and were halted at the limit on a workflow's computing, both at about 60 events.
That is the test program's fault, but their messages went unjudged.

## Other finds

Reading and virtual time gave bugs [570](../bugs/570-message-of-a-suspect-unchecked.md), [571](../bugs/571-exhausted-workflow-asks-for-retries.md),
[572](../bugs/572-senders-behind-an-archive.md) and [574](../bugs/574-resent-stop-of-the-archive.md). All four are fixed.

## The three runs before

The first judged a list that a branch had only a copy of, and never changed a price. The second took a reply for given once `flow.reply` was called, though its branch can be cancelled there, and computed too much in one step.
The second and third failed on bug 573. The script now waives that pause, and has the workflows without timeouts to show that nothing else pauses.

## Not tried on real nodes

An archive, a split, a lost disk, a cut network, a full mailbox, and a workflow that is really suspected of killing a node.
