# A migration kept a timeout that the new code would not have had

Found by a model that wrote none of the code, on real nodes.

## How it showed

A wait for a good offer had timed out. Under the fix there was one, since an enum had gained a constant, or since the fix put one first. The new code sent "no offer", and was paused as `conflict` at its end.

## Cause

A migration compared the claims of the two programs. A timeout is checked once and claims nothing afterwards, and the replay took it for checked.

## Fix

`Premises` compares what each finding rests on in both programs. A timeout with other premises is cut off and read again, or the migration is refused if a deed has followed it.

The same comparison closes another hole. After a `count` the journal is cut, so a later take was made again, preferred a tuple that the fix had put, and came to another deed.

Having the next check confirm the timeout again was not enough: it would also undo timeouts that were right, whose tuples came late.

## Test

`MigratedMatchesTest.aTimeoutThatTheNewCodeWouldNotHaveIsUndone`, and the three after it. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

A fix is refused for a changed pattern even if no tuple would really differ. A timeout that is read again can find a tuple that came late.
