# `fermata answer`, repeated as it advised, answered the next call

## How it showed

A tester of the operator's tools broke the link just after an answer had been sent. The command said to ask again with the same id. The repeat answered the workflow's next call to that operation, and the workflow committed.

## Cause

Each run chooses its call anew, from those that are open. The advice was the general one, and did not name the call that had been chosen.

## Fix

The command now says to repeat it with `--call` and that call's key. That answers no other call. A run without a key still means whichever call is open.

## Test

`AnswerCommandTest.ifTheOutcomeIsUnknownItSaysWhichCallARepeatMustName`, which failed before the fix.

## Cost

None.
