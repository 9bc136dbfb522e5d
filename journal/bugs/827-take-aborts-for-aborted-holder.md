# 827. A blocking take aborts for a reservation whose holder then aborts

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

The taker ended as `reserved`, and the copy stayed in stock.

## Cause

It was designed so. Watches were on counts of committed tuples, and the end of a ticket changes none.

## Fix

A blocking match stays blocked. A page of a channel with tickets carries a version, which its leader drops at each commit there and each end of a ticket. The take watches that version, in `FreeCopyWaiters`.

A consumer's run that waits so is set aside. One that has made no call aborts as before, and its tuple waits: otherwise [825](825-refused-tuples-starve-the-rest.md) would be back as a crowd of parked runs.

## Wrong guesses, and options that lost

A claim on the number of free copies would differ for each workflow, and for each program's idea of a malformed tuple. A mistake in it would be a lost wake or a spin. It was not built.

## Test

`ReservationsTest.aBlockingTakeWaitsUntilACopyIsFree`, `ReservedShardsTest.aCrowdOfWaitingTakesGetsTheCopiesThatOneCommitPuts` and `ConsumerDeedsTest.anAttemptThatWaitsForAReservedCopyAfterADeedGivesUpItsPlace`. Planted: `release-wakes-no-take`.

## Why the simulation missed it

Its rivals used only `tryMatch`, and its model accepted the abort.

## Cost

`tryTake`, `takeAll`, a transaction and a wait whose time is up still abort, since "none" would be untrue. An election wakes every such take once.
