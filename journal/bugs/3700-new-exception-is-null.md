# A new exception is null if a wait is among its arguments

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** `new DateTimeException("expired before " + flow.now())` was null, so a check that returned it let an expired offer be bought.

**Cause.** An object that is not yet constructed cannot be saved, so the rewriter puts null in its place until the constructor runs. It then replaced the top two copies on the stack, as javac leaves them. Another pass makes a third copy for four classes of exceptions, and that one stayed null.

**Fix.** `FrameRewriter.allocateJustBefore` replaces every operand and every local that the verifier knows as that object. So it no longer depends on how a compiler, or another pass, has arranged the copies. The saved frames are unchanged.

**Tests.** `PlainJavaTest.aProgramThatMovesAtEveryWait`, also with the object spilled to locals by a `try` in a switch expression, and `JugglerTest`.

The review suggested moving the third copy behind the constructor. That would have mended this pass and left the assumption for the next one.
