# Reading tuples with equal hashes stopped all commits

## How it showed

The outside review found it.

Nine reads of 10,000 tuples with one hash stopped commits for 12 to 27 s.

## Cause

The gateway merged a page's rows in a hash map whose keys could not be ordered, which takes quadratic time when they collide.

## Fix

The keys can be ordered.

What is left: other maps have tuples as keys too, such as a workflow's own. `ComparisonCost` bounds what one commit puts in them. They were not tried with tuples from many commits.

## Test

`DocumentsTest`.

## Cost

None.

## Review

A second reviewer stored 10,000 keys and 10,000 tuples with equal hashes, and read them and their feed. The longest stall was 0.8 s.
