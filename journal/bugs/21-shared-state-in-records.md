# 21. Workflows share mutable state through the API's own records

## How it shows

A program with the constant `new Is.Equal(new int[1])` is accepted. Its second workflow sees what the first wrote into that array.

## Cause

`Constants` does not look inside the API's records when it checks that a static field cannot change.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.workflowsShareNoStateThroughTheRecordsOfTheApi`, which is expected to fail.

## Suggested fix

Check the components of those records, as for the program's own.
