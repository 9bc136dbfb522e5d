# Resuming a consumer ended its pause after a restore

## How it showed

After a restore, an operator paused and resumed a consumer, or changed its limit. Its whole backlog then made its once deeds again, and nobody was asked.
The reverse showed too: after one default restore, a later move with `--last-state` paused a backlog for no reason.

## Cause

Until a consumer had caught up, its runs counted as due at the definition's `since`. A change or a resume moves that past the restore, and otherwise it stays before every restore for ever.

## Fix

The state keeps its own time: when the trigger was first defined, and later when it last caught up with a restore. A state without it has 0, which pauses.

## Test

`RestoredDeedsTest`: `aConsumerThatIsResumedOrChangedStillKnowsThatItsBacklogIsFromTheBackup`, and the two tests after it.

## Cost

One number in the state. A consumer that is deleted and defined again is a new one, and does not pause.
