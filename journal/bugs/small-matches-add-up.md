# Small matches added up to one that was too large

## How it showed

A workflow read one tuple of 1 MB by 40 patterns, and failed with "covers more tuples than a workflow can hold". It may match 128 MiB. Whether it failed depended on the node, since a reload from a checkpoint reset the sum.

## Cause

The limit of 24 MiB for one match counted the cached pages of all matches since the last wait.

## Fix

A match that reaches the limit drops the pages of those before it, and begins again. Only then can it fail.

## Test

`LargeAppendsTest.matchesThatFetchMoreInAllThanOneMay`.

## Cost

Such a match fetches its pages twice. No format changes.

## Review

Not yet attacked.
