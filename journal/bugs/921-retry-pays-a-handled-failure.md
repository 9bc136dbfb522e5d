# A retry sent a payment whose failure the program had handled

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** Card A used up its attempts, and the program paid by card B. Later a fee failed. `fermata retry` charged card A too.

**Cause.** A retry took back every used-up call of that name. A reopened call is no new deed, so it left before the ledger saw the conflict.

**Fix.** A deed whose failure may have led to another deed goes only by its key. Each deed now records the last response that had reached its own branch, if that is not the workflow's last.
Going by the workflow's last alone was weighed. It would refuse a retry whenever an unrelated branch had made a deed meanwhile. Older records are judged in that way.

**Test.** `RetryByHandTest.aPaymentThatWasMadeByOtherMeansIsNotRetriedWithALaterOne`. Why the simulation missed it was not looked into.

**Cost.** A program that reports a failure by a deed, and then fails, needs the key too. So does one whose other branch has since made two deeds in a row, since only the last response is known. Replies to messages do not count. About 20 bytes for some deeds in parallel branches.
