# Two workflows had the same `Fermata-Workflow` header

## How it showed

The outside review suspected it.

The ids `a b` and `a%20b` both reached a service as `a%20b`, and `100%` could not be decoded.

## Cause

The header escaped spaces and other characters with `%`, but not `%` itself.

## Fix

It is sent as `%25`.

## Test

`HttpCallTransportTest.aWorkflowsIdCanBeDecodedFromItsHeader`.

## Cost

A service that does not decode the header sees another value for an id with a `%`. During an upgrade, two attempts at one call may differ in that header. Their key and token stay the same.

## Review

A second reviewer escaped 100,000 random ids of `%`, digits, spaces, `+` and other characters. Each could be decoded again.
