# The cost of a call

A purchase makes twelve calls. The aim was 12 KB of garbage for all of them. **That was missed**: they went from about 56 KB to about 45, and 22 of those are Netty's.

[call-cost](experiments/http/call-cost) measures one lane from the transport to the socket and back, with answers of 100 bytes. It ran on three cores of a crowded machine, so trust the bytes above the times.

## Each change

Over `h2c`, three alternating runs each:

| After | µs a call | Bytes a call | KB less a purchase |
| --- | --- | --- | --- |
| Nothing | 7.1, 6.8, 7.1 | 3,518, 3,630, 3,606 | |
| Constant headers are encoded once | 6.7, 5.7, 6.5 | 3,198, 3,198, 3,278 | 4.3 |
| No pattern for a type without parameters; fewer reads of the clock | 7.9, 5.3, 6.2 | 3,150, 3,118, 3,038 | 1.5 |
| A body is copied once, in place of read-only views that Netty then copied | 6.8, 6.0, 4.2 | 2,910, 2,934, 2,966 | 2.0 |
| `OldestFirst` boxes no ids | 5.3 | 2,794 | about 1 |

`Caller` also built each answer twice. The profile of whole purchases had 2.0 of its 13 KB in the first copy; it was not taken again.

HTTP/1.1 now writes its headers straight into the socket's buffer, and went from 3,776 to 1,928 bytes a call. Its 11 to 13 µs did not move: over half is in `send` and `recv`, one each a call.

**Dropped:** [joining a turn's frames](experiments/http/joined-frames.patch) in one buffer. Netty makes four writes for a request, and we expected that to matter. It saved 90 bytes a call, 420 over TLS, and no time.

## The handshake after 900 calls

This mattered more, and no profile showed it. A connection is retired after [900 calls](bugs/nginx-loses-once-calls.md), and all calls then waited for the next one's handshake. The next is now opened when a quarter is left, or a second before it retires for its age.

With about 900 calls a second over `h2`, to a service whose connections take 60 ms to open (`call-cost h2 100 7200 -Dhandshake=60`):

| | p99 of a call, in ms |
| --- | --- |
| Before | 66.5, 63.3, 64.3 |
| After | 2.7, 3.0, 3.2 |

Calls may move to the new connection at once, so there are up to a third more handshakes. Those were about a sixth of a call's CPU over TLS, and a twentieth without.

## The floor

| Of 2.8 KB a call | |
| --- | --- |
| Netty's codec: a stream's state, its promises, slices, and decoded headers | 1.8 KB |
| Ours: four header values, the answer's bytes, and the call's state | 1.0 KB |

So 12 KB a purchase cannot be had with that codec. [A client of our own](http.md) saved 1.3 KB a call, and had bugs of its own.

## Width

Before these changes, one run each:

| Call | µs | Bytes |
| --- | --- | --- |
| `h2c` | 7.6 | 3,718 |
| `h2` | 10.8 | 4,153 |
| `http` | 12.8 | 3,769 |
| `https` | 15.7 | 7,096, of which about 3,000 in the JDK's GCM |
| `h2c`, 200,000 bytes back | 224 | 207,841 |
| `http`, the same | 171 | 206,242 |

A third to a half of the last two is the benchmark's own comparison of the answer. A large answer is copied onto the heap once, so nothing was changed for those.

## Beneath Netty's frame writer

Joining Netty's writes had saved nothing, because their cost is in making them. For each request it allocates four pooled buffers, a queue for the body and several promises.
`FrameWriter` writes HEADERS and DATA frames itself, for both ends, into one buffer a turn. It uses Netty's HPACK encoder, its `FlowControlled` interface and its streams, and all reading and all guards are still Netty's.

With call-cost, in three alternating runs each:

| | µs before | After | Bytes |
| --- | --- | --- | --- |
| A call | 6.6, 5.7, 6.3 | 3.9, 4.3, 4.6 | 2,800 to 2,230 |
| A served exchange (`-Dserver=true`) | 5.8, 6.0, 6.1 | 4.0, 4.2, 4.4 | 3,750 to 2,880 |

That would be 28 µs and 9.5 KB a purchase. In a profile of one node at 700 a second, one run each, the module `http` went from **152 to 83 µs, and from 21 to 11 KB**, with its system calls.
Storage took 30% less in the second run too, so part of that is the machine.

| Tried | Result |
| --- | --- |
| Netty's pooled allocator, in place of the adaptive one | 4.5, 4.6, 3.9 µs: nothing |
| A pooled buffer on the heap, in place of a direct one | The same time, and 600 bytes more |
| `OldestFirst` keyed by ids | 4.6, 5.0, 5.4 for 4.1, 4.6, 5.0: worse |
| Scanning an input once, not three times | Not built. A scan is 2.6 µs of the 38 that an input costs. The rest is putting it in order, and running its constructors twice. Sharing the tokens would save 5 µs, and only where one lane does all three. |

What is left of HTTP, the gateway and `Caller` is about 260 µs at that rate. About 60 are the kernel's, and 67 are reading frames and what they start.
Opening a connection every 675 calls took 16 in the first profile. That stays, since nginx loses calls beyond 1,000.
