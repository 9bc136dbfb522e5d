# The PostgreSQL mirror hung if the database's machine lost its power

## How it showed

A tester of the connectors cut that machine's power during a statement. The database came back, and the mirror waited for good.

## Cause

The driver has no timeout by default, and a machine without power closes no connection.

## Fix

The mirror gives a connection up after 20 s of silence, and opens another. The time doubles until a page has been applied.

## Test

`PostgresMirrorIT.aStatementThatGetsNoAnswerIsGivenUp`, which failed before the fix.

## Cost

A statement that takes over 20 s is begun more than once.
