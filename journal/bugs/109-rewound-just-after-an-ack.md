# 109. A workflow that starts just after an ack was rewound

## How it showed

The independent check put 500,000 units, and then started 5,000 workflows that take one each. Up to 99 were rewound once, before their first call. No answer was wrong.

## Cause

An ack comes before its commit is settled, and a match did not wait for holds. [130](130-acts-on-a-false-view.md) keeps a workflow from acting on such a view, but not from seeing it.

## Fix

The first page of a match waits for the holds that were there when it came, and that change what its pattern matches (`SpaceLeader.find`). An acknowledged commit that is not settled yet is among those.
A match that has enough copies whichever holds commit does not wait, so buyers of ample stock and the takers of a long queue are as fast as before.

The answer is still only provisional, so it is not worth a long wait. A match waits for at most 4 s, and not at all on a channel with a hold that is 2 s old, whose home is probably down.
After such a fault a workflow can still be rewound once, which is never wrong.

## Test

`AfterAnAckTest.aWorkflowThatStartsJustAfterAnAckIsNotRewound`.

## Cost

On a busy channel, a count, a match of all, and a match that may come short wait for the commits under way there. That is about one commit's time, and was not measured.
When a home has just died, they can wait for up to 4 s. No format or protocol changed.
