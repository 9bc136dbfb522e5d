# One long field name stopped the Java client

## How it showed

The outside review found it.

After a put with a field name of 60,000 characters, the client, the commands and the mirror could read neither that channel nor its feed.

## Cause

Nodes accept a name of any length, and the client had Jackson's default limit of 50,000.

## Fix

The client reads names and strings of any length, so tuples that are already stored can be read too. Like the nodes, it keeps no table of the names that it has seen.

## Test

`OpenNodeIT.aLongFieldNameCanBeReadAndFollowed`.

## Cost

The client allocates each field name anew. That was not timed.

## Review

A second reviewer tried long numbers, huge exponents, deep nesting, a lone surrogate and NUL. Each was refused with 400, or could be read by `fermata read`.
