# 3254: A guessed tuple overtakes an earlier message

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A back order waited for a cancellation or a lamp. While it was paused, the buyer cancelled, and a lamp came 2 s later. The resumed order bought the lamp.

**Cause.** A guess has no date, and counted as older than every input.

**The fix.** Once a workflow has waited, a blocking match is guessed only if the workflow waits for nothing else: no call, timer, message or other tuple.

**Tests.** `InvisibleGuessesTest.aTupleDoesNotOvertakeWhatCameBeforeIt`. The planted bug `guess-wins-a-race`.

**Cost.** One read for such a match. The purchase's takes do not block.

**Wrong guesses.** The first form forbade a guess only if the worker already had the rival input. But the home may have one that the worker has not heard of, and only a tuple's date lets the home refuse the wrong order.
