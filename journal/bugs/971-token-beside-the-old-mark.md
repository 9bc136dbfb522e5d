# 971. A kill during a clean stop left a valid token and a valid mark

**Who found it.** A model that wrote none of the code, on real nodes with slow syncs.

**How it showed.** A node was killed while it synced its stop tokens. Its volume redeemed them on another machine, and committed. Then an earlier copy started on the first machine, and counted too. Seven of eight shards lost an acknowledged put.

**Cause.** The old mark is only overwritten after the token's sync. A kill between the two left it to prove the copy.

**Fix.** The token is written twice. At first it counts only beside its machine's mark. Once that write is marked, a second lets it count anywhere.
Spoiling the mark beforehand would be safe too, but a kill just then would leave a current disk with neither.

**Test.** `TOKEN_MOVES_ONLY_AFTER_ITS_MARK` in `RulesTest`. The model takes a stop as one step, and the walks seldom kill within one sync.

**Cost.** One more sync at a clean stop that leaves a token, and one field in format 10.

The script that found it now gives no verdict: the moved volume no longer counts on its second machine, so its history ends there.
