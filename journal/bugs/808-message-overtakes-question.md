# 808: A message answered a question that a rewind had added

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** The yes to "confirm?" bought the insurance.

**Cause.** Messages were held back only after timeouts.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. A message goes only to a run that has made the same calls. This one is paused.

**Test.** `RepliesTest.aNewQuestionDoesNotGetAnOldReply`.

**Why the simulation missed it.** Its listeners to mailboxes never changed their questions.
