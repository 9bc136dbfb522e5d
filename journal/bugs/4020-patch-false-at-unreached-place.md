# A patch was false at a place that the workflow had never reached

Found by a tester, on real nodes, with no fault.

## How it showed

A new version put a screening behind `patched` before the payment. It also mended a failure further up, or dropped a wait there. The purchases that stood at that failure or wait were migrated, and paid with no screening.

## Cause

Every place that the *new* program reached between the journal's last event and its next one was taken for passed. That holds only if the new program stops where the old one did. True was tried only after a refusal, and here nothing was refused.

## Fix

A place is passed only if the new program comes from there to a point that the old one has reached (`PassedPlaces`). The evidence is a later event of its branch, a recorded call or timer, the wait or outcome at which the old program's replay has left that branch (`Steps`), or the same in a branch that was forked after the place.
A trial assumes false. If nothing bears that out, the trial is void, and is repeated with true from that place on. So a case that nobody thought of gives true, with which the workflow is checked like one that has always had the new code.

| Option | Why it lost |
| --- | --- |
| Try true first if the old program has stopped | It does not cover the dropped wait. And its fall-back to false is the same bug wherever true is refused. |
| Compare the open waits of the whole workflow | One branch may need false for its open mail while another needs true behind its mended failure. |
| Take an equal join for evidence | Any two joins of newly forked branches have one digest, so a dropped `fork(wait).join()` would stand for the payment's. |

## Test

`MigratedPatchesTest` has the failure, the caught failure, the dropped wait and the removed sleep, also in branches, and ten shapes in which the answer must stay false. The earlier tests changed nothing but the patch between two versions, so the new program always stopped where the old one had.

## Cost

A place between a branch's last event and a wait that the new code removes or changes is now true, although the old code may have been beyond it. Nothing can tell the two apart. Such a migration replays the new program twice. Each step of any run has two more checks for null.
