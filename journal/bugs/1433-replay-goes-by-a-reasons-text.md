# 1433. `fermata replay` judges an ending by the text of its reason

**Found by.** A model that searched every module for decisions on a reason's text, or on one node's wall clock.

**How it showed.** A program's own `abort("cancelled")` was not compared with its replay. And `forbidden` and `reserved`, which the cluster gives, were shown as differences.

**Cause.** An ending did not say whether the program had chosen its reason.

**Fix.** It has the cause `INTENDED`. Any other reason is the runtime's own word. Endings of earlier releases have no cause, and are judged as before.

**Test.** `InspectorTest.butOneThatTheProgramChoseIsWhateverItsReason`, and two more cases of the test before it.

**Cost.** Three bytes in such an ending, in format 10.

**What else the search found.** None of these changes what the cluster does:

| Where | Goes by | For |
| --- | --- | --- |
| `fermata cancel`, the console | The reason `cancelled` | Saying "cancelled" or "had aborted" |
| The Java client | `no-match` | Transactions, which run no program |
| Homes, migrations | A pause's reason | No program can choose one |
| A trigger's `next`, a call's next try, metrics | One clock | Display |

These go by one clock, and cost only time: a contender's place in a queue, when a shard's next image is due, and a `Retry-After` date without a `Date`.
A key's lifetime, a token's expiry and a promotion are the three that the promises name.
