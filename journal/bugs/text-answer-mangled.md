# A text answer in another charset was mangled

## How it showed

A tester of the connectors answered in ISO-8859-1. The workflow's `@Http.Body String` had replacement characters, and committed.

## Cause

The body was always read as UTF-8.

## Fix

Such an answer is `UNREADABLE`. Its charset cannot be used, since a success's headers are not recorded.

## Test

`HttpBindingTest.textThatIsNotUtf8IsUnreadableExceptToOlderWorkflows`, which failed before the fix.

## Cost

It holds for workflows that start under format 8. A program that could live with the mangled text now gets a failure.

## What is left

The independent check declared ISO-8859-1 for bytes that are also UTF-8, and the program got other letters (known issue 108). Left to try: record the charset of a text answer.
