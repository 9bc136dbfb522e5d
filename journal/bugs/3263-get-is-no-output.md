# 3263: A yes is no reply if the approver was asked by a GET

**Found by.** An outside review of release 0.6, on three real nodes. A review of the design found it too.

**How it showed.** An order sent its price through a gateway that takes GET requests, took the approval tuple, and was rerun at 90,000 with that approval.

**Cause.** `Outputs.mayAsk` left out GET and HEAD, although the manual did not. A test demanded that.

**The fix.** Every call is an output.

**Tests.** `SealTest.aGetMayAskForAYes`, and `RandomApprovalsTest`.

**What it costs.** A rerun past a GET is sealed. A workflow whose GET and reply both came before the upgrade keeps what 0.6 recorded of them.
