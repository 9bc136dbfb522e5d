# A stack overflow in `Pattern.compile` decides the outcome

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A valid expression of 40,000 wildcards was invalid on a node and valid in a sandbox, and both results committed.

**Cause.** The JDK catches the overflow, and throws a `PatternSyntaxException` with no cause.

**Fix.** `Thrown.admit` reports that exception as an overflow of the stack, so the workflow moves to a sandbox. It knows the exception by the JDK's text, and the test fails if that changes.

**Tests.** `PlainJavaTest.anOverflowInARegularExpressionIsReportedThoughTheJdkHidesIt`.
