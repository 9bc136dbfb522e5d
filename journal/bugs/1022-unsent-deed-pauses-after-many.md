# 1022. A deed that was never sent pauses after an attempt with over 32 deeds

## Who found it

Nobody met it. The journal's own notes listed it as left open.

## How it showed

See [451](451-first-attempt-pauses-for-a-new-key.md).

## Cause

Each run had room for 32 keys, and any other counted as old as the 33rd.

## Fix

A list has up to 1,000 deeds, and a consumer's runs share 256 KiB for them.

## Test

`ConsumerDeedsTest.aNewDeedAfterManyRepeatedOnesHasAKeyOfNoAge` and `anAttemptAfterMoreDeedsThanAreListedWaitsForAnOperator`.

## Why the simulation missed it

The simulation's consumer made no calls, and its checker knew deeds only by workflow.

## Cost

Beyond those limits the next attempt waits for a waiver.
