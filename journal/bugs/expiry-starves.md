# An expiry stood still while its first tuple was being taken

## How it showed

A tester of the triggers put 10 million copies of a coupon, and had four clients take one after another. A minute after their time none had expired, nor had the tuples behind them.

## Cause

A round takes as many copies as it has read. Any take in between failed it, and the smaller batch began with the same row.

## Fix

After each conflict a round also takes half as many copies of each row.

## Test

`TriggersTest.anExpiryRemovesACountedTupleThatIsBeingTakenAndThoseBehindIt`, which failed before the fix.

## Cost

A contended tuple's copies go in several transactions.
