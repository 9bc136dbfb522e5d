# Silent connections to the peer port ended nodes

## How it showed

The outside review found it.

Somebody without a certificate opened more connections than the node had descriptors. Its next file could not be opened, which it took for a failed disk.

## Cause

The peer port accepted without limit, and kept each connection for 5 s. Its timer also kept a closed connection in memory for that long.
The HTTP port had a limit, but checked it on a lane, so accepted sockets piled up while that lane was busy.

## Fix

`Strangers` limits the connections that have not shown who they are. A new one always gets in, and displaces an old one from the address that has most. Refusing
the new one would have let a flood keep peers out. Within an address, silent connections displace silent ones. Addresses that the node has dialled or admitted have half of the
limit to themselves (`Doorway`). The timer is cancelled, and the HTTP port counts a socket as it is accepted.

What is left: a flood that speaks, from a peer's own address, can still displace that peer's handshakes, though not its open links. On a node without `--security`
anybody can say a valid hello, and admitted links have no limit.

## Test

`FloodTest`, and `HostileClientTest.connectionsDoNotPileUpWhileTheirThreadIsBusy`.

## Cost

If over 512 links are dialled to one node in the same instant (fewer with under 20,480 descriptors), some are dialled again 100 ms later.

## Review

A second reviewer opened 47,000 connections from 200 addresses, each with one byte, to two real nodes. Neither exited, and each then had 135 descriptors. A third node that was restarted meanwhile got its view from them, and then met [another bug](crash-at-joining.md).
