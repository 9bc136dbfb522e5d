# 1318. A group waits for a lost node, and its status does not name it

**It is open.** No fix has been tried.

**Who found it.** The simulation's `FINISHES`, in seed 1696, once its operator helped only where the status says whom to replace.

**How it showed.** Of three voters, n1 was gone for good and n2's volume had moved. The group rightly waited, but n2 said only that its leader "must also hear from every other member".
So nobody started a blank n1. That this would have ended the wait is read from the rules, and was not run.

**A fix to try.** Let `WaitReason` name the members that have not been heard, and say what to do, as its other reasons do.

**Test.** `OpenSeedsTest.aGroupNamesTheLostNodeThatItWaitsFor` is expected to fail.
