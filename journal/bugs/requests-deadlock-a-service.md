# A burst of large requests over HTTP/2 deadlocked Tomcat

## How it showed

A tester of the connectors made 100 once calls of 20 KB to the Spring starter over `h2c://`. With no fault, 22 were `lost`.

## Cause

The node sent the bodies in turn, a frame at a time. Tomcat accepts 100 requests but reads only 20 at once. Parts of the others filled the connection's window, so those 20 never got their ends, and timed out.

## Fix

The oldest body goes first. It is passed over only while its own window is shut.

## Test

`OddServicesTest.eachBodyIsSentToItsEndBeforeTheNext`, which failed before the fix.

## Cost

A small request waits for the larger ones that are before it on its connection.
