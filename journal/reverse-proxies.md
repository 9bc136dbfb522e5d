# Behind a reverse proxy, and the client's sockets

## Origins

A node refused a browser's `POST` whose `Origin` was not its `Host`, and nginx replaces the `Host`.

| Option | Verdict |
| --- | --- |
| Trust `X-Forwarded-Host` | nginx does not send it by default. |
| Accept the node's own names on any port | Any other server on that machine could then use the cluster. |
| `Sec-Fetch-Site: same-origin` | Chosen. No page can set it, and it needs no setting. But browsers omit it over plain HTTP. |
| A name of `--allow-host`, with its port | Chosen for that case. |

The usual `proxy_pass http://node/` decodes and normalizes the path, so the id `x/../y` would arrive as `y`. A node cannot see that, so the manual gives a setting that passes the path on as it came,
and `ReverseProxyIT` runs nginx with that very text. The console keeps its token by path, since one proxy may serve two clusters.

## Sockets

The JDK's client opens a connection for each request until one has become HTTP/2. Ours let a burst wait for a probe, but then sent it even if the probe had failed, and believed for ever in a connection
that had once answered. Now the waiting requests fail with their probe, unsent, and an answer vouches for half a second. With 5,000 waits open and all nodes restarted, the client had at most 18 sockets, where it had had thousands.

A credit of requests for each answer would bound it exactly, but would also bound a healthy client to that many for each round trip.
