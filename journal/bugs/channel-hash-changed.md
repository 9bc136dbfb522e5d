# A channel's hash changed with its new component (742)

## How it showed

A workflow on c80dc072 got 732367257 as the hash of a `Channel`, for which the new code gave 1228548487. So a request made from one would have changed in a replay.

## Cause

In a program, `Hashes` hashes a record of the API by its components, whatever its own `hashCode` says.

## Fix

An empty `namespace` does not count. That costs a comparison for each component.

## Test

`GrantsTest.norDoesItHashOne`.
