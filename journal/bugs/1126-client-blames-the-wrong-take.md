# 1126: The Java client blames the wrong take

**Found by.** A model that read the project's journal and manual.

**How it shows.** One take of a transaction finds nothing. Another is of a tuple that its record's constructor changes. The client throws about the second, in place of returning `no-match`.

**Cause.** A status does not say which take has failed. This is what [442](442-honest-no-match-throws.md) left.

**Fix.** Before it throws, the client reads at the transaction's position what each other take asked for. If one had too few, the `no-match` is true.

Having the ending name the take would not do. Both takes fail at the node, which might name either.

**What is left.** Each take is counted alone. If two overlap, and have enough only apart, the client still throws. What it says is true even then.

**Cost.** Those reads, only after a `no-match` of a transaction that takes such a record.

**Test.** `TypedTakesIT.oneThatItsConstructorChangesIsNotBlamedForTheMissOfAnother`.
