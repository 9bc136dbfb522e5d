# The Java client never left a dead HTTP/2 connection

## How it showed

A tester of the clients and connectors made a firewall drop the packets of a client's open connections, and let new ones through. For the three minutes of the test no call succeeded.

## Cause

A timeout resets only its stream, and the JDK keeps the connection until TCP gives up.

## Fix

When a request times out and its node has sent nothing for 5 s, that node is reached through another of the JDK's clients, and so over a new connection. Requests that are open go on.

## Test

`TransportTest.anHttp2ConnectionThatHasFallenSilentIsLeft`, which failed before the fix.

## Cost

A node that stays silent costs a new JDK client at most every 5 s. Each has a thread until it is collected.

## Review

A tester of this fix froze all nodes for five minutes, and found 53 of the JDK's clients alive. One that no node uses is now shut down, from Java 21 on, and the 5 s double up to 80 s while a node stays silent (`TransportTest.aNodeThatStaysSilentCostsOnlyAFewClients`). So a link that dies again unheard is left later.
