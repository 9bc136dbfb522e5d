# 48. Large answers pile up on the heap

## How it shows

1,000 workflows each fetch 7 answers of 1 MB from a service that takes 10 s. The leader ran out of a heap of 3 GB.

## Cause

Calls in flight are limited only by number, all responses are read at once, and `ShardAdmission` never refuses an answer from a node's own `Caller`.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.largeAnswersFitTheHeap`, which is expected to fail. It runs [large_answers.py](../../verification/reproductions/large_answers.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Stop reading from services while a lane holds more than some megabytes of answers that are not yet logged. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
