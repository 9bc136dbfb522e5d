# A repeated or refused delivery changed a price in the Spring example

## How it showed

A tester of the connectors repeated an old delivery, which undid a later price. One that got 409 set its price too.

## Cause

The example replaced the price first, whatever the delivery's id.

## Fix

It stores each delivery once, by its id, after the cluster has taken its stock. An item's latest delivery gives its price. The same id with another price gets 409.

## Test

`ShopIT.theGuideWorksThroughKillsOfTheApplicationAndOfANode`, which failed before the fix.

## Cost

New stock can be sold at the old price until the delivery is confirmed. A price with over two decimals is refused, where it was rounded.
