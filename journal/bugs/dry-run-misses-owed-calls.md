# The dry run missed workflows that owe a call

## How it showed

176 workflows of 22 kinds were parked on each of c80dc072 and ed741bd2, with and without a checkpoint, and rewound before the upgrade, after it, both or never.
None repeated a deed. But those that the old release had rewound past a GET or a payment were paused as `conflict` at their commit, and `upgrade --check` had said that they would go on.
The fixture `owing` is such a case, and its test demanded the silence.

## Cause

The dry run asked only the conversion's question, which leaves a call that was cut off to the ledger.

## Fix

It also lists a workflow that still owes a call when its replay has gone as far as it can. That one may yet make the call, and the message says so.

## Test

`UpgradeCheckTest` demands `owing` for all three releases.

## What else that run showed

- The dry run lists workflows of c80dc072 whose request changes with a null's message or a newly readable answer. They are not converted, so they pause as `diverged` or `conflict`, or commit if a checkpoint lies beyond the difference. The manual had promised `upgrade`, and is mended.
- It cannot know of later rewinds. A match that goes by a constructor's value may then find another tuple, and end in a conflict.
- A GET from before a checkpoint of c80dc072 counts as a deed until a replay passes it.
