# 817: An approval overtook its reminder

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** After a harmless rewind, a purchase in the shape of the requisition owed its reminder, and was paused.

**Cause.** A sibling's sleep did not hold a message back.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. Every timer has a line, so the reminder is made again first.

**Test.** `RandomConversationsTest`, with `REMINDERS`.

**Why the simulation missed it.** It allowed any listener that reminds to be paused. It no longer does.
