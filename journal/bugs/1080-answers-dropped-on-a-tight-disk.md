# Answers were dropped when the disk was tight

**Found by** a model that read this journal for bugs which had been accepted as [costs](answers-fill-the-disk.md).

**How it showed.** With 20 MB free and the way to the log blocked, 84 and 147 of 300 answers were dropped after their services had sent them.

**Cause.** A service may send the beginning of each answer unasked, and nothing bounded the calls out by the room for that.

**Fix.** A call reserves that room before it leaves. Without it the call is unsent, and its home tries again.

**What is left.** A disk that something else fills, or that fails. [Timeouts](1220-answer-times-out-on-its-way.md) were fixed later.

**Test.** `AnswersWithoutMemoryTest.aCallForWhoseAnswerTheDiskHasNoRoomIsNotSent`. The simulation has no scratch file.

**Cost.** A node has about 1,400 calls out to one service for each GiB that is free.
