# 570. A workflow that is suspected of killing a node got its messages unchecked

**How it showed.** No code of a suspect may run on a lane, so any body was recorded, and one that did not fit threw in the workflow. A message whose check needed over 80 ms got 429 on every try.

**Cause.** Only a lane could check a message.

**Fix.** What a lane cannot check goes to a sandbox, as the check of a migration does. An overrun there is a 400. Sixteen messages of a lane may wait for a sandbox, and further ones get 429.
Answering 429 to all of a suspect's messages would have been one line, but a suspect stays one, so a workflow that waits for a message would never have ended.

**Test.** `OverrunsTest.aSuspectsMessageIsCheckedButNotOnTheLane`, and `MessageFaultsTest.whatNoLaneCanCheckIsCheckedInASandbox`.

**Cost.** Such a message queues for a sandbox, which loads the program for it. A suspect's posted replies are still not checked: one that does not fit is a failed call in the program.
