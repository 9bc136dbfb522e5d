# Calls never tried a service's second address

## How it showed

A tester of the connectors gave a service's name two addresses, of which the first was down. No call got through.

## Cause

Netty connects only to the first address of a name.

## Fix

The node tries each address in turn.

## Test

`OddServicesTest.aNameWhoseFirstAddressIsDownIsReachedAtItsSecond`, which failed before the fix.

## Cost

None. A first address that is silent delays each new connection by 10 s.
