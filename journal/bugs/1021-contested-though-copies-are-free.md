# 1021. A reservation is contested though copies are free

## Who found it

Nobody met it. The journal's own notes listed it as left open.

## How it showed

After 32 lost races for different seats, `reserve` gave up.

## Cause

The bound that ends a disagreement between a read and its shard counted all requests.

## Fix

It counts requests for the same tuples.

## Test

`LostRacesTest`.

## Why the simulation missed it

Its crowds are small.

## Cost

One that loses a counted tuple 32 times, each time to a rival who then frees it, is still contested.
