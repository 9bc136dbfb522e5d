# 1320. Starts were slow when a round trip took over two seconds

It was never released. **Found by** a full run of the tests: 182 of 200 calls had left after a minute, where all had before.

**Cause.** Since bug 970 a start first asks the counter. It did that only after its wait at the door, and kept its place in the window for up to two more round trips.

**Fix.** A start that has to wait at the door asks meanwhile. Any reading from after its arrival will do.

**Test.** `SlowSendersTest.soTheyDoIfItTakesOverTwo`, with no mark.

**Cost.** While only transactions wait at a door, their lane reads the counter in vain, once in each round trip.
