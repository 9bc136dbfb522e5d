# A Spring service that was stopping refused a sound call for good

## How it showed

A tester of the connectors stopped the example with SIGTERM under load. About one stop in ten answered a keyed call with 400, which aborted an order or failed an invoice.

## Cause

If Tomcat's connector is paused just after a request's first line, it skips the headers, and then refuses the request because they are missing. A node takes 400 as final.

## Fix

The starter adds a valve that makes such a 400 a 503. It does so on Spring Boot 4; on 3.5 the bug remains.

## Test

`StarterTest.aCallThatCrossesAStopIsNotRefusedForGood`, which failed before the fix.

## Cost

None.
