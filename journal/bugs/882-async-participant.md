# A participant with `@Async` committed by itself

Found by a model that wrote none of the code.

## How it showed

A vetoed sale was debited, and one that violated the constraint committed.

## Cause

The method ran on another thread, outside the transaction, and the starter prepared an empty one.

## Fix

`Declarations` refuses it at the start, on the method or its class. So it does `@Retryable`, which could run the method twice in one transaction, and `@Cacheable`, which could skip it.

## Test

`DeclarationsTest`.

The simulation has no Spring and no PostgreSQL.

## Cost

Such an application no longer starts.
