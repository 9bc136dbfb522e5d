# 3655. A start that was only held back gets 503 (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** In a healthy and nearly idle cluster, 151 of 600 starts that a gate held back got 503, which says that their outcome is unknown. None had been accepted. Others waited for up to 9 s, where the manual says 5 s.

**Cause.** A start waits for up to 5 s at the door, and then for up to 4 s at its home. If that is another node, `OpenRequests.resendOverdue` sends the start again after 1 s and marks it as uncertain. `ClientRequest.refuseForOverload` then turns the home's refusal into a 503. This comes from reading the code, and no fix has been tried.

**Test.** `HeldBackStartsTest` has a case that is expected to fail. Its control, which passes, sends the start to its home. The test shows the 503, and not the wait of 9 s.
