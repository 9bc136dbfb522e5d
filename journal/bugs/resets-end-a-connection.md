# Calls that timed out made Tomcat end their connection

## How it showed

A tester of [the fix for pings](pings-end-a-connection.md) let 50 calls time out over `h2c://`. Tomcat closed the connection, and a sound once call beside them was `lost`.

## Cause

The node reset each of those streams. Tomcat counts a reset as more overhead than its request makes up for.

## Fix

A connection resets one call that is given up, and one more for every eight requests. Beyond that it ignores the answer, takes no new calls, and closes once its others have ended. A request that is only half sent is always reset.

## Test

`OddServicesTest.callsThatTimeOutDoNotCostAnotherItsConnection`, which failed before the fix.

## Cost

A service hears later that such calls were given up, and many timeouts mean more connections.
