# An inbox with an accent in its name looked empty

## How it showed

`curl '…/v1/workflows?label.k=é'` got 200 and no workflow, while `%C3%A9` found one. And `%E9`, which is no UTF-8, found the workflow whose label was U+FFFD.

## Cause

`curl` sends a query's bytes unescaped. Those were read as Latin-1, and bad escaped ones were replaced. A path was already read as strict UTF-8.

## Fix

Every query is now read like a path: as UTF-8, escaped or not, and anything else is 400. That includes the channels and keys of the feed, placements and reservations.

## Test

`InboxIT.aQueryIsUtf8WhetherOrNotItIsEscaped` makes both kinds of request.

## Cost

A query with escapes is copied once more.
