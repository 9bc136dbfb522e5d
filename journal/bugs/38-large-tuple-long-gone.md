# 38. A large tuple that was long gone made small counts `too-costly`

## How it showed

The outside review found it.

Forty counts over 120 tuples of 38 bytes aborted as `too-costly`, because their channel had once held a tuple of 200 kB.

## Cause

Every candidate was priced as the largest tuple that the channel had ever had. So each count needed a counter, and a request may have only 32.

## Fix

On a channel that has had a tuple of 1 KiB or more, the leader prices a count by the real sizes of its candidates.

## Test

`CountersTest.aLargeTupleDoesNotMakeCountsOfSmallOnesCostly`.

## Cost

On such a channel the candidates of a count are fetched once more, at most one slice of them. No format changes.

## Review

A second reviewer read the change, and found no fault. Another ran transactions with 40 and 100 `absent` conditions on 120 small tuples, beside one or three of 200 kB. All ended rightly.
