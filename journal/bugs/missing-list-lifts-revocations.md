# Revoked tokens worked while a node's security folder was missing

## How it showed

A tester of the clients and connectors removed a running node's folder and copied it again. In between, a revoked admin token committed a transaction.

## Cause

A node kept the last good key and certificate, but read a missing `revoked` as an empty one.

## Fix

A running node that knows of any revocation treats a missing list like an unreadable one: it warns, and keeps what it last read. A node that starts without the file still revokes nothing, since it cannot know of one.

## Test

`ReloadTest.aListThatIsMissingRevokesNoLess`, which failed before the fix.

## Cost

Deleting the file no longer lifts revocations before a restart. Emptying it does.
