# Answers wait on disk

**Problem.** One workflow made 100 once calls. Their service sent 20 KB of each answer, paused for 12 s, and sent 20 KB more. That is 4 MB on heaps of 3 GB, and 48 calls were `lost`, with no fault.

Each answer past 16 KiB was charged as the largest possible, 1 MiB, to a 64th of the heap: 48 places. To keep stalled answers from holding those places, a timer broke any that was
silent for 10 s while others waited. It was the fifth mechanism on a pile, of which each was added for the hole that the one before had left
([48](bugs/48-large-answers-fill-the-heap.md), [98](bugs/98-beginnings-of-answers-fill-the-heap.md)):

| Mechanism | What it still lost |
| --- | --- |
| Stop reading until there is room | Services that wait only so long to write, such as Tomcat |
| Break answers that stall | This bug |
| Charge the beginnings, and drop what does not fit | Keyed calls were sent again with no fault |
| Reserve 32 or 80 KiB for each once call | Nothing, but only for 4,000 calls a GB |
| Narrow connections for the rest | TLS gives whole records, and Netty reads all that a closed socket holds |

The root is that a node cannot stop a service from sending, and had only its heap to put the bytes in.

## The options

| Option | Verdict |
| --- | --- |
| Reserve the largest answer for each call | 3,000 calls in flight for 3 GB, where the target is a million branches. |
| Charge what has come, and stop reading when the share is spent | The beginnings alone fill any share. And halves of answers can fill it, so that none ever ends. |
| Leave it all in the kernel's buffers | Not for HTTP/2, whose streams share a socket. It also trips services' write timeouts. |
| A file for each answer | Tens of thousands of descriptors. |
| Spill with no bound | 10,000 calls for each home and service are 10 GB, on the disk that the log needs. |
| Spill, and send no calls while the file is large | It lowers the calls in flight, and those already sent are not bounded. |
| **Spill into one file a lane, and slow answers down only beyond a quarter of the free disk** | Chosen. |

A call reserves nothing. Its answer is on the heap while a share of 1% has room, and otherwise in the `Spool`, in blocks of 16 KiB. Past 32 KiB it is promised 1 MiB of disk, so that it can always end.
That is the old gate with thousands of places in place of 48, and with the beginnings on disk too. So nothing needs a timer, and nothing is dropped. Recorded headers go through the same buffer,
which is why all 64 KiB of them can now be kept: before, those beyond 8 KiB vanished, and a program that read one got an empty `Optional`.

The file is written on the lane's thread and never synced. Handing writes to another thread would need a bound on those under way, and so a second way to slow a socket.
An HTTP/1.1 socket is read once in each turn, so that thousands of ready answers do not make one long turn. Neither choice was measured alone. A disk that throttles its writers will delay the lane.

## What it gave

| On three real nodes, which shared three cores | Before | After |
| --- | --- | --- |
| The 100 pausing answers | 48 lost | All answered, each asked once |
| 1,000 workflows that fetch 7 MB each, heaps of 3 GB | No node exited | No node exited, and 989 had ended after 150 s |
| The three cases of known issue 98 (`AnswersWithoutMemoryTest`) | Failed | Pass |

Reservations, narrow connections with their pools, the timer and two shares of together 37% of the heap are gone.

One more rule of the node's broke calls that were being answered: an HTTP/2 connection was closed if a ping had no reply for 10 s, which a long pause of the server is enough for. Now only the calls
that can be sent again are given up then. A once call gains nothing by it, and waits for TCP's verdict or its own timeout.

## An answer with no length

Without TLS, a body with neither a length nor chunks was taken as whole, though a service that dies ends it in just the same way. No client can tell the two apart by the connection.
So the rule that held over TLS now holds always: such a success is whole only if it is a JSON object or array, or has a `close_notify`. An empty 201 or 202 is in doubt too.
A program that reads no body is not affected. The price is that Python's `http.server` must now send a length with text.

## What is left

- Beyond the disk's allowance, a service with a write timeout may still hang up, and stalled answers delay their own service's large ones. Some bound there must be.
- A whole answer whose call times out while it waits for the log is dropped, since its home has let another call take its place.
- Headers of over 64 KiB count as a broken connection, with a message that says so.
