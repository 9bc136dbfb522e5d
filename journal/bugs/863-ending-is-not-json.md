# A byte order mark in a yes made its ending invalid JSON

Found by a model that wrote none of the code.

## How it showed

A service answered a prepare with EF BB BF before its JSON. It refused the confirm, and every resend, with 400.

## Cause

Answers are read leniently, and `Notices` spliced in the raw bytes of whatever that reading accepted. Bytes that are no UTF-8 got through in the same way.

## Fix

The document is decoded and encoded again, without the mark. Printing it from its parsed form lost, since that refuses the repeated fields and long numbers that an answer may have. A text answer is now read in its declared charset, where it became null before.

## Test

`PrepareEndingsTest.anEndingIsValidJsonWhateverItsYesWas`.

The simulation's services sent only plain JSON. One yes in ten now has the mark.

## Cost

None. An ending that an earlier release recorded keeps its bytes.
