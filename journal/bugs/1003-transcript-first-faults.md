# 1003: Faults that the first transcript brought

None was in a release. See [the transcript](../transcript.md).

**A sandbox was rewound for ever.** The simulation found it, in about one seed of 400. A spare tuple rewinds to the read that passed over it, but a sandbox can only go to an event that the home has.
So the read was never known to have turned false, and passed over the tuple again. The old code drained after such a read, and that had been deleted with it. It drains again, at the cost of one append.
Seeds 810000197 and -810000662 showed it. It has no test of its own.

**A guessed read could count as a reply.** Found by reading, and not reproduced. A worker guesses the page for some copies of an exact tuple, and such a line would bind the next run.
A wait that may hear a reply now always asks the shard.

**A doubt that is left.** A listener that has peeked behind a told timer reads again only after a load or a watch. So it might not hear its tuple during a later timer that nobody was told of.
One test of that shape passed, and nothing was changed.
