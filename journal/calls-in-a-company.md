# Calls in a company's network

A trial as a user found that a supplier which allows 10 requests a second got 231, and that `--limit 1` meant 8. There was no proxy, client certificate or signature, and a new credential needed a restart.

## A rate for the whole cluster

| Option | Why not |
| --- | --- |
| Each shard gets a share | With 64 shards and 10 a second, a lone workflow could call every 6.4 s. And all shards may use their shares in the same instant. |
| Each shard gets slots of wall time | As slow, and it rests on clocks. |
| A bucket in the log of the service's shard | A synced write for each call, and that shard's outage would stop other shards' workflows. |
| **The control group's leader gives permits from memory** | Chosen. Every commit needs that group anyway. |

Calls wait in their homes' queues as they already did, and a home has one request open for each service. So the leader keeps nothing for a call.

A token bucket would allow twice the rate in one window, so permits are spaced evenly and none is saved up. The price is that 100 an hour makes a second call wait 36 s. A period counts as 100 ms longer, since a permit takes an uneven time to become a request. A home whose log is behind asks for none.

A limit below the number of shards uses the same requests, which also report the calls in flight. Higher limits keep their shares, since a call that waits costs one more entry in the log.

It is a limit on load, and no promise of safety. These can exceed it for a moment: a leader that does not know that it has been replaced, a shard that is unheard for 5 s, and a sender that stalls. The repeats of a lost sender's keyed calls [did too](bugs/crash-bursts-a-rate.md).

Three nodes with 8 shards called three services. Each node was then frozen for 3 s, and one was killed. The most that a service saw, in one run each:

| Setting | No fault | With the faults |
| --- | --- | --- |
| `--rate 10/s` | 10 in a second | 11, and one call was repeated |
| `--rate 100/s` | 95 | 96 |
| `--limit 1` | 1 at once | 1 |

## Signatures

Suppliers agree on nothing here. One scheme, be it RFC 9421, would serve few, and code in the workflow would put the key into a JAR. So the signed text and the headers are templates. A test reproduces that RFC's example with them. AWS's SigV4 derives its keys, and does not fit.

## The proxy

A tunnel for everything would be one path. But Squid by default allows `CONNECT` only to port 443, so plain HTTP/1.1 is forwarded request by request, as curl does, unless the proxy [might repeat a once call](bugs/squid-repeats-a-once-call.md). An unusable setting fails its calls as unsent. Going round it would break a company's rule in silence, and refusing to start would stop a node over a variable that it had always ignored.

## DNS

A connection retires after 30 to 45 s. Looking the name up and comparing would keep more connections, but fails behind a proxy, and with names whose answers rotate.

## `put --from`

Batch N is the transaction `ID-N`, so no file of progress can disagree with the cluster. The default id is a hash of all tuples. A hash of the lines so far was the first idea, since a corrected file would then go on by itself. But two different files with the same first thousand lines would silently lose those.

Saving a sample in 22 other ways found two mistakes: another order of fields counted as a new file, and an empty one as a success. On three nodes, a run of 200,000 lines was killed after 53,000, and the next put the other 147,000 in 11 s.
