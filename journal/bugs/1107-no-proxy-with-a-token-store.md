# 1107. With a token store, a power cut and an eviction stopped a group of three

**Who found it.** It was known when the store was [designed](../evictions.md#all-stop).

**How it showed.** C loses power, B gets SIGTERM, and C returns. A and C waited for B. Without a store they went on.

**Cause.** A token has one keeper, and only a peer could be a proxy.

**Fix.** The store is now B's proxy (`StoredProxies`). After its stop, B writes its term, its fences and the end of its log beside its token. A candidate or leader that lacks witnesses
writes its own term and fences there too, by compare-and-set, and then counts B. Whoever redeems the token takes those promises over. So this is B itself, awake but taking no entries.
It also covers a power cut that comes after the stop, which no peer's proxy does.

A candidate holds its election open for up to 2 s while the store answers. Its usual timeout is shorter than a bucket's round trips.

**What lost.** The first design had A take the token out of the store, and become its holder. B would then depend on A, and "any majority goes on after all have stopped" would no longer hold.

**If the store is gone for good,** a trusted B cannot learn what its proxy promised. It takes a new incarnation, which ends the proxy. It may still lack a fence, so a replaced machine must stay off until B has caught up.
The promises already assume that the store keeps what it has confirmed.

**Tests.** `EvictionsTest.withATokenStoreOneLosesPowerAndReturnsAfterAnotherIsEvicted`, four stories in `EvictionTest`, and `REDEEMER_FOLLOWS_THE_STORE` in `RulesTest`. See also [the model](../sound-majorities.md#the-second-pass).

**Why the simulation missed it.** It brings every stopped node back before it demands progress.

**Cost.** One more write to the store for each replica at a clean stop. A group that lacks witnesses reads each silent voter's token every 0.6 s. A token's object has a binary part after its line, in format 10.
