# A resend renewed an expired key without saying so

**Found by** a model that tested the operator's commands, by reading.

**How it showed.** In the test: an after-commit call got 504, and then failed on a 401. A day later a resend sent it, though its service may have acted and forgotten the key.

**Cause.** Every resend began the key's lifetime anew, as if the operator had been told of it.

**Fix.** Only the resend of a call whose error says so does. Any other is withheld with that error first.

**Test.** `IdempotencyKeysTest.theResendOfARefusedCallDoesNotRenewItsKeyUnseen`.

**Cost.** Such a call takes two resends.
