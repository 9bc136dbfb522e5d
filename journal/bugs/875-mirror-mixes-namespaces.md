# Mirrors of two namespaces shared a position

Found by a model that wrote none of the code.

## How it showed

Two teams mirrored their `orders` into one database. With no error, the table lacked 24 of 60 orders.

## Cause

The tables are keyed by the channel's name, and a position is valid in every namespace. Whichever mirror moved it first made the other skip a page.

## Fix

The position's row names its namespace, and a mirror of another stops with advice. The mirror asks the cluster for that name, since it may follow from the token. A row from an earlier release has none, and is loaded anew, which also repairs a table that was mixed.

A column in `fermata_tuples` would have let both run. But every query that exists would then count both teams' rows.

## Test

`PostgresMirrorIT.aChannelsRowsBelongToOneNamespace`.

The simulation has no mirror, and its test had one namespace.

## Cost

One new snapshot after the upgrade, and one `ALTER TABLE`, for which the user must own the table.
