# T10. An ack can come just after a shard has lost its majority

**No promise is broken, and no fix is possible.**

The shard has granted its hold, on a majority of its disks, while it had a majority. So the commit is durable there. Promise 5 is about a shard that lacks a majority
when it is asked, and `MAJORITY` checks that.

1. The shard's replicas stay up, and the home must send the ack.
2. They die just after the last message that the home got from them, or while the ack is on the wire.

The home has heard the same in both. Asking the shard once more only moves the moment.
