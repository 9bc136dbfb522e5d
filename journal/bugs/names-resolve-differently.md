# Names resolved otherwise than for every other program

**Symptoms.**

- A peer that moved in `/etc/hosts` never rejoined.
- With Docker's `options ndots:0`, a service's short name was not found, though `getent` found it.
- Only the first address of a seed's name was tried, and nothing was logged.
- With Debian's hosts file, a node bound `127.0.1.1`, and silently never joined.

**Cause.** The first two come from Netty's DNS client, which we chose since it does not block. It reads the hosts file once, and has its own idea of `resolv.conf`.

**Fix.** `SystemResolver` calls the JDK, and so `getaddrinfo`, on a thread for each name that is being looked up.

| Option | Verdict |
| --- | --- |
| Set Netty's options for a hosts refresh and for `ndots` | It mends these two. `nsswitch.conf`, systemd-resolved and the next difference would remain, and the refresh reads a file on the lane. |
| A small fixed pool of threads | A few names whose server is silent would fill it, and then hold up the peers' names. |
| No cache at all | Each once call has a new connection, and would cost a query. One second costs one query a second for each name. |

**Several addresses.** Going on to the next address after a failed connection is not enough for a seed. The connection may succeed, to the node itself or to another new node, and gossip then keeps that link open for ever.
So a link to a seed with several addresses retires after a second, and the next goes to the next address. A member's link stays with the address that works. `Dialler` sorts the addresses, since a server that rotates its answers could otherwise show it the same one each time.

**Loopback.** The node could have bound all addresses by itself in that case. But a node on loopback needs no credentials, so that would have opened a port that the operator did not ask for. It refuses to start if a seed is on another machine, and otherwise warns.

**Tests.** `NamesTest` and `HostHabitsTest`, with hosts files and a name server in namespaces of their own.
