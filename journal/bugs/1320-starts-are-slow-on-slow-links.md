# 1320. Starts are slow when a round trip takes over two seconds

**It is open, and a regression.** A full run of the tests found it: 182 of 200 calls had left after a minute, where all had before.

**Likely cause.** Since bug 970 a start first asks the counter, and since 45d01ce2 it holds its place at the door meanwhile. The test passed between those two. It was not bisected.

**Why the fix stays.** Bug 970 ran replaced programs and passed revoked grants, which is worse.

**Test.** `SlowSendersTest.soTheyDoIfItTakesOverTwo` is expected to fail.
