# The load driver began a purchase after its run had ended

## How it showed

CI failed `RebootIT` once, with `…-493-…: it never ended`. The nodes' logs were not kept.

## Cause

It was the driver's fault. To end a run, a test stops the trading, waits until nothing is open, and closes the history. But the trading thread, if asleep, still began the purchase that it was waiting for.
If all others had ended by then, the history had that purchase's start and not its end.

That takes a pause between two purchases that is longer than a purchase. With this test's seed, number 493 follows one of 74 ms, among the five longest of the first 700.
Ending the trading in that pause, on three real nodes with no fault, gave the same message for the same number in 6 of 8 runs. The purchase then ran in the next phase.

## Fix

No purchase begins once the trading has been ended. `RebootIT` is unchanged, and so are the load, its seed and every limit. All fault runs that end their trading early had this race.

## Test

`MarketTest.noPurchaseBeginsOnceTheTradingHasBeenEnded`, which failed before the fix.

## Cost

None. No code of a node has changed.
