# Locking the doors

Deploying runs code, so an open port is a way into the machine. The aim was a cluster that cannot be left open by
oversight, that needs no set-up on loopback, and whose main job pays next to nothing while security is off.
[docs/security.md](../docs/security.md) says how to use it. Only what has a number here was measured; the other options
were weighed and not built.

## Choices

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Tokens | `ROLE.HOLDER.EXPIRY.HMAC`, under one key that all nodes have. A check takes 0.5 to 0.9 µs, so there is no cache. | A list of hashes must reach every node before a new token works. Tokens in the control group cannot guard the founding. Signatures would let strangers make a lane verify them, and keep the key only from nodes, which are trusted anyway. |
| TLS | The JDK's, 1.3 only, as a Netty handler on the lane's own thread | BoringSSL is one more native library for each platform. It is the first thing to try if TLS costs too much. |
| Certificates | Bouncy Castle, which only `certify` and `up --tls` load. One for each host. | One for all nodes could not say which host was dialled. One for each node's id buys little while any node can lie in Raft. |
| Services' credentials | A file on each node, by base URL, added as the call leaves | As part of a deploy they would be in the control group's log, in every view and in backups, and each place would have to hide them. By service name, one deploy could send them anywhere. |
| Other sites' pages | Refuse a foreign `Origin`, and on loopback a `Host` that a site could own | Demanding `application/json` breaks `curl -d`, and does nothing against rebinding. |
| Malformed packets | Check the shape where a packet enters a lane (`customs`) | Catching exceptions comes too late: by then the entry is in the log, and half of a state has changed. |

## What reading the code found

- **Anyone could write to the log.** A reply needs only its token, and the home judged the token by logging the answer.
  So a stranger could have 1 MiB replicated with each request. The leader now confirms its lead and refuses by itself.
- **One reply token gave away the next.** The key of a repeated, equal call was a hash of the first call's key, which is
  in its token. It now derives from the workflow's secret.
- The `Origin` check did nothing against DNS rebinding, where page and node share an origin.
- A failure in handling a reply logged its token, and a refused base URL was repeated with its password.

## Fuzzing

Jazzer 0.30, a heap of 768 MB, inputs of up to 2 KiB, on a machine at a load of 40 to 100. The last run of each:

| Target | Inputs | Seconds | Findings |
| --- | --- | --- | --- |
| `http` | 1,260,687, in three processes with one corpus | 760 to 930 inputs a second each | 0 |
| `frames` | 1,000,000 | 66 | 0 |
| `packets` | 1,000,000 | 208 | 0, after the 6 below |
| `json` | 1,000,000 | 59 | 0 |
| `tokens` | 1,000,000 | 7 | 0 |
| `cursors` | 1,000,000 | 50 | 0 |
| `checkpoints` | 1,000,000 | 76 | 0 |
| `disk` | 1,000,000 | 261 | 0 |

After the work on speed every target had another million: `http`, `sessions` and `packets` (three times) at 6e50f9f, and
the others shortly before it. That found two more in `packets`, both in [bugs.md](bugs.md): a diff in
an older format, and a wake that set off endless appends. The second was older, and had slipped through the run above.

**The wrong guess was that editing bytes would do.** The first `packets` run gave whole clusters 39,864 edited copies of
real packets, with no checks in place at all, and found nothing. With `Mutator`, which changes fields, the first 4,554
inputs found three ways to halt a node. In the end there were six:

| Packet | What happened |
| --- | --- |
| A move of group -1 | The control group's leader halted. |
| A condition that is not JSON | A shard's leader halted. |
| An append that names its own attempt | The home's leader halted, after logging it. |
| A commit whose shard was told of one attempt twice | The home's leader halted. Two parts for one shard do that. |
| A settle whose low-water mark is 2^63 or more | It failed in `apply`: a poison entry, for every replica and every restart. |
| An extract from before a journal's start | The home's leader halted. |

The last two got past the first version of `customs`, which was written by reading the code. Checking a prepare with an
order's tuple of 294 bytes takes 2.2 µs. That is paid with security off too.

## What the fuzzing does not show

- Appends that bring Raft entries are left out. A follower logs what its leader sends without parsing it, so a leader
  that sends nonsense halts its followers. Checking would mean parsing every command twice.
- A response counts only with the random id of an open request, which the fuzzer does not hit. Responses are not checked.
- A failure that MicroRaft or a worker catches and logs is not a finding. Nor is a wrong answer after a well-formed lie.
- `http` speaks HTTP/1.1 without TLS. The parsers of HTTP/2 and TLS are Netty's and the JDK's. What we keep of an HTTP/2
  connection has a later target, `sessions` ([http.md](http.md)), with no gateway behind it.
- `disk` damages the log's records. A state's values are guarded by RocksDB's checksums alone, and JARs are not fuzzed.
- Inputs are small. The limits on large ones have tests of their own.

## What TLS costs

Run `./fermata bench` with and without `--tls`, and otherwise the same options. `--tls` secures the links between nodes,
the driver's requests and the services' replies, and every request of the driver carries a token. Calls to the stubs
stay plain either way.

At `84fe0ec` and 1,000 purchases a second, with three nodes on 12 cores of a quiet 32-vCPU AMD EPYC virtual machine, two
runs each, in turn ([later figures](earlier-performance-runs.md#with-tls)):

| | CPU ms a purchase | Answer-to-ack p50, ms | p99, ms |
| --- | --- | --- | --- |
| Plain | 7.61, 6.78 | 8.67, 6.74 | 25.2, 22.5 |
| `--tls` | 8.17, 7.85 | 9.62, 8.59 | 30.5, 36.8 |

So it costs about a tenth more CPU and 1 to 2 ms at the median, though the two plain runs differ by as much. The p99 was
higher both times, but three other plain runs of that commit ranged from 20.5 to 37.5 ms, so we can't put that down to
TLS. Its effect on the highest sustained rate was not measured.
