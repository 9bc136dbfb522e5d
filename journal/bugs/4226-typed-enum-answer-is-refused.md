# A handler that obeys the generated types has its answer refused

**Found by.** A tester who attacked the fixes after release 0.6, on real nodes.

**How it showed.** A handler paid, and returned `"PAID"` for an `@Http.Body` that is an enum. The workflow got a failure.

**Cause.** Since the fix of 3060 every string is posted as text, and the node read a body as JSON unless its type was `String`.

**Fix.** A body whose type is a string in JSON may also come without its quotes.

**Tests.** `HttpBindingTest.aBodyThatIsAnEnumMayComeAsTextOrAsJson`.
