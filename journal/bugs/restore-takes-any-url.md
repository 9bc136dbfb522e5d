# `restore --service` took any text as a URL

## How it showed

A tester of the operator's tools left out the scheme. The restore succeeded, and workflows whose calls had a timeout aborted.

## Cause

Only a deploy checked its URLs.

## Fix

The command checks them in the same way, before it asks any node.

## Test

`RestoreTest.soIsAUrlThatADeployWouldRefuse`, which failed before the fix.

## Cost

None.
