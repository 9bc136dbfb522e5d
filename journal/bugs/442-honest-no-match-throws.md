# 442. The Java client threw for an honest `no-match`

## How it showed

A tester's transaction took two records from three real nodes, and the second was not there. The client threw, and blamed the first. That had a constructor that only checks a set, and was stored with the set in another order.

## Cause

`MissCheck` took every tuple that is not spelled as Java writes it for one that the node had missed. But the take's outline lets a node find other spellings.

## Fix

The client reads such a tuple once more, and compares what each constructor is given with what it keeps. If nothing changes, the node has found the tuple.

## Test

`TypedTakesIT.oneThatTheNodeFindsIsNotBlamedForTheMissOfAnother`, which failed before the fix.

## Cost

A second reading of equal tuples, only after a `no-match`. The client still throws if a constructor did change a tuple and another take failed too, since a status does not say which take failed.
