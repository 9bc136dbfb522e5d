# `resend --all` and `discard --all` gave up after some calls

## How it showed

A tester of the operator's tools had 40 workflows with five failed calls each. With no fault, `resend --all` resent about 20 and failed: a later request had changed the same thing.

## Cause

The command sent one request for each call, 32 at once. Since [requests have stamps](late-admin-requests.md), a home refuses one that a later request about the same workflow has overtaken.

## Fix

The command takes the calls of one workflow in turn. Two operators who resolve calls of one workflow at the same moment can still get that error, and can safely try again.

## Test

`ResolvingAllIT`, which failed before the fix.

## Cost

The calls of one workflow take a round trip each.
