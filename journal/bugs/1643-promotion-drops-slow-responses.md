# A promotion that lost nothing dropped the responses to slow calls

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A service responded ten seconds after the fence. `promote` said that nothing was lost, but the paid once call was `lost`, and a keyed one was sent again.

**Cause.** A fenced cluster added one cut, as soon as no more calls could leave. It recorded later responses, and no cut had them.

**Fix.** A complete cut counts the calls that are out. While a promotion waits, another follows whenever that count has fallen: at once for the last response, and else 4 s apart, so that a distant `promote` can still end the chain. `promote` prints what is left.

**What lost.** Delaying the only cut for the responses would risk the commits, if the old cluster failed meanwhile.

**Test.** `FenceTest.andTheResponsesThatComeWhileThePromotionWaits`. The simulation's notary responds within 1.5 s, and its programs accept `lost`.

**Cost.** Two fields in format 10.
