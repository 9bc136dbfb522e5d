# 1101. The status named voters that were up as missing

## How it showed

`ThreeOfFiveTest` failed after an unrelated change of timing.

## Cause

Each campaign began with nobody having answered, and answers to a campaign that had yielded to a rival were ignored.

## Fix

A voter is silent only if it has answered neither this campaign nor the one before.

## What lost

Remembering only who was unanswered in the last campaign did not help, since the ignored answers were missing there too.

## Test

`ThreeOfFiveTest.theirWaitSavesAPutThatOnlyTheAbsentOneHas`, unchanged.

## Cost

None.
