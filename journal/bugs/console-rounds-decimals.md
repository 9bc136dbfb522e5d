# The console rounded decimals

## How it showed

A reviewer of areas that had hardly been examined found it.

Ann's tuple had `"coins": 1.000000000000000001`, and Bob's `"coins": 1`. A search in the console for Ann's amount showed Bob's tuple, and not hers.

## Cause

The console read every number below 2^53 as a double: in filters, and in the tuples, inputs and results that it shows. The HTTP API was right.

## Fix

A number whose digits a double would change is written again as it came, as very large ones already were. That needs a browser with `JSON.rawJSON`; an older one still rounds.

## Test

`ConsoleIT.aDecimalIsShownAndMatchedWithAllItsDigits`, which failed before the fix.

## Cost

None.

## Review

Not attacked by anyone but its author, who checked that a million random rates, as Java prints them, all stay numbers that the charts can use.
