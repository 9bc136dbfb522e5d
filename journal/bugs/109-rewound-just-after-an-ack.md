# 109. A workflow that starts just after an ack is rewound

## How it showed

The independent check put 500,000 units, and then started 5,000 workflows that take one each. Up to 99 were rewound once, before their first call. No answer was wrong.

## Cause

An ack comes before its commit is settled, and a match does not wait for holds. [130](130-acts-on-a-false-view.md) keeps a workflow from acting on such a view, but not from seeing it.

## Fix

None was tried. A match could wait for the holds that were there when it came, which would slow every match on a hot channel.

## Test

`AfterAnAckTest.aWorkflowThatStartsJustAfterAnAckIsNotRewound`, which is expected to fail.
