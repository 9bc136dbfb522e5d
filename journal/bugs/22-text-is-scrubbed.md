# 22. Text that looks like an identity hash is silently changed

## How it shows

`String.format("[%s@%d]", "B", 120)` gives `[B]`, and `List.of("B@abc.de").toString()` gives `[B.de]`.

## Cause

`Text` hides identity hashes by running a regular expression over every result of `toString` and `format`.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.textThatLooksLikeAnIdentityHashIsKept`, which is expected to fail.

## Suggested fix

Replace the identity where an object is turned into text, and never search the text.
