# 3400: An acceptance is applied to a later pause than the one that the operator saw

**Found by.** A review of the console, in a browser.

**How it showed.** One operator opened Accept for a price of 1,000. The price became 90,000, and a resume paused the workflow anew. The first operator confirmed, and 90,000 was committed. A waiver had the same fault.

**Cause.** Nothing in the request named the pause.

**The fix.** Each pause has an id, and an acceptance or a waiver must give it: `?pause=`, `--pause`, or an argument of the client's methods. The home compares it as it applies the command. The console sends the id of the page that was read, quotes that pause in its question, and says so if nothing was done or the workflow has paused again.

The id is a hash of the status's pause and its count of resumes, so nothing new is stored, and a new node can name the pause of an old home. An old home would ignore the id, so until the upgrade is over the node compares it first. That leaves a window of one round trip.

**Tests.** `RepairIT`.

**Cost.** Scripts that accept or waive a named workflow must read its status first. `--all` still decides whichever pause each workflow is in when it is listed.

**Wrong guesses.** An optional id would have kept old scripts working, and the bug with them. The workflow's revision as the id would have been simpler, but an old home does not report it.
