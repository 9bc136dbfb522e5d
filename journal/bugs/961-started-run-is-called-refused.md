# 961. A run whose token is revoked while it waits is called refused, and commits

**Who found it.** A model that wrote none of the code, while attacking the fix of [877](877-used-message-is-called-refused.md).

**Cause.** The client judged each request by itself. A poll changes nothing, so its 401 was a plain refusal, though the call that it belongs to had started a workflow.

**Fix.** A later request about a workflow begins in doubt, so a 401, a 403 or a `forgotten` ends the call in `UnknownOutcomeException`.

**Test.** `TrueOutcomesTest.aRefusalThatSaysNothingOfAnEarlierTryLeavesTheOutcomeUnknown`.

**Cost.** None.
