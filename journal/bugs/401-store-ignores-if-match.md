# 401. A token store that ignored `If-Match` was believed

## How it showed

By reading, and against a mock service. Two copies of one stopped disk that start together would both read a valid token, both replace it, and both count.

## Cause

Only `If-None-Match` was tested. A service can honour that and ignore the other.

## Fix

Before its first compare-and-set, `S3Store` writes to an object of its own with a tag that cannot match. If that is accepted, every compare-and-set fails, so no token is redeemed there.

## Test

`ObjectStoresIT.aServiceThatIgnoresIfMatchIsRefused`.

## Cost

Two more requests for the first compare-and-sets of a process, and one object of a byte beside each of their tokens.
