# 826. One reserved copy keeps the free ones from expiring

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

Of 100 lapsed copies one was reserved, and all 100 were on sale 70 s later.

## Cause

The expiry asked for a row's whole count, was refused, and skipped the row for a minute.

## Fix

A trigger's query asks how many copies are reserved, and it takes or consumes only the others.

## Wrong guesses, and options that lost

Halving the copies after each refusal would need many transactions for each such row, in every pass. It was not built.

## Test

`ReservedShardsTest.theFreeCopiesOfAReservedTupleExpire`.

## Why the simulation missed it

Nobody reserves on its expiry's channel. [A story](../stories.md) now catches it, planted as `reserved-copy-stops-expiry`.

## Cost

A lookup for each row of a channel with tickets.
