# Small matches added up to one that was too large

## How it showed

The outside review suspected it.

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

A second reviewer tried forks, failed matches, counts and takes, which held. The pages of *blocked* matches still added up, as when 40 forks each wait for a second copy. Those now count as ended too (`LargeAppendsTest.blockedMatchesThatFetchMoreInAllThanOneMay`).
