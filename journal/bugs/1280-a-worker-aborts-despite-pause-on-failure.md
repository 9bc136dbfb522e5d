# 1280: A worker aborted workflows that had asked to be paused

**Found by.** A model that listed the project's promises saw that the Javadoc of `pauseOnFailure` and two pages of the manual disagreed. Another compared them with the code.

**How it showed.** A workflow with `pauseOnFailure = true` got its approval, and was then aborted as `too-costly` or `overflow`. The approval was lost, though the option exists to keep it.
The same held for `too-large`, `snapshot-too-old` and `internal-error`, so a bug of ours would have ended such a workflow for good. No page named three of these reasons.

**Cause.** Only the interpreter read the option. These five endings come from the worker.

**Fix.** `Run.giveUp` pauses such a type, and so does the refusal of a commit that would overflow a count. `reserved` still aborts: losing to a rival is an outcome, and Tidewell's contract has it.

**Test.** `ExcessesTest`, for `too-costly` and `overflow`. The other three take the path of the first, and have no case of their own.

**Why the simulation missed it.** None of its programs meets these limits. That is still so.

**Cost.** Such a workflow now waits for an operator. One that is paused as `snapshot-too-old` fails again if it is only resumed.
