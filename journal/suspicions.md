
## Calls and the space

- **A consumer counts `no-match` against the tuple.** True, and [fixed](bugs/dead-letter-untried.md).
- **`Fermata-Workflow` does not encode `%`.** True, and [fixed](bugs/two-ids-one-header.md).
- **The cache of pages adds up over matches.** True, and [fixed](bugs/small-matches-add-up.md).
- **A once call that waits for a connection is sent after its workflow was cancelled.** Only for a second, since [bug 23's fix](bugs/23-late-calls.md). The call was recorded before the cancel, and calls that were made stay made. Judged by reading.
- **Two `read` entries of a transaction need separate copies.** True, and meant: its takes and reads are one join, in which no copy serves twice. The OpenAPI file now says so.
