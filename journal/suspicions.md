# Suspicions

The outside review of ed741bd2 ended with suspicions that it had not proved. This is what became of each.

## Calls and the space

- **A consumer counts `no-match` against the tuple.** True, and [fixed](bugs/dead-letter-untried.md).
- **`Fermata-Workflow` does not encode `%`.** True, and [fixed](bugs/two-ids-one-header.md).
- **The cache of pages adds up over matches.** True, and [fixed](bugs/small-matches-add-up.md).
- **A once call that waits for a connection is sent after its workflow was cancelled.** Only for a second, since [bug 23's fix](bugs/23-late-calls.md). The call was recorded before the cancel, and calls that were made stay made. Judged by reading.
- **Two `read` entries of a transaction need separate copies.** True, and meant: its takes and reads are one join, in which no copy serves twice. The OpenAPI file now says so.

## Programs

- `availableCurrencies()`, `Charset.aliases()`, `MathContext.hashCode()` and the text of summary statistics are the same in a JVM with another language: `AllowlistTest` tries them.
- A stack overflow in a JDK class's initializer breaks that class as a forced stop can, and decides no outcome for the same reason ([bug 14](bugs/14-stop-breaks-a-class.md)). By reading only.
- A kept `Map.Entry` shows what was put after a `clear()`. Java leaves that open, and it is the same after a restore.
- A hash table does not find a list of enums by an equal list of Guava's: true, and open as part of [bug 20](bugs/20-resumed-programs-differ.md).

## Storage

- **A follower that never catches up fills the others' disks.** No longer, since [bug 44's fix](bugs/44-return-needs-double-disk.md): its log is trimmed once that is larger than the spare room. Judged by reading.
- **Without direct I/O, a restart after a failed sync counts the page cache as durable.** True by reading, and [fixed](bugs/gap-in-a-trusted-log.md).
- **A bad sector in the node's records or in `slow-workflows` keeps it from starting.** True, and [fixed](bugs/53-damage-ends-the-node.md).
- **A replica with a gap in its log can be merely unproven, and then be trusted.** True, and [fixed](bugs/gap-in-a-trusted-log.md).

## Rewinds

- **With over 64 reads in a row, a rewind lets a loser go before the winner has reached its call.** True, and fixed with [bug 9](bugs/09-rewind-flips-a-race.md).
