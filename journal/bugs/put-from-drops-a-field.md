# `put --from` dropped a field that came twice

## How it showed

The line `{"a":1,"a":2}` was put as `{"a":2}`, which the API refuses with 400. And a file that had changed under one `--id` was told both to choose a new id, which puts all earlier lines twice, and to repeat the old one.

## Cause

The commands' parser kept the last of two fields. The import added its advice to that of the API.

## Fix

The commands refuse a repeated field, with its line. A changed batch has a message of its own.

## Test

Both cases of files in `CompanyIT`, which failed before.

## Cost

A command that is given such JSON now fails.
