# 879. A double click on Resume pauses again, and Back shows a cancelled purchase as running

**Who found it.** An outside review, in Chromium.

**Cause.** Pause takes the place of Resume under the pointer within 60 ms. And a list that the reader came back to was never read again, so that it kept its length and its place.

**Fix.** The second click of a double one reaches no button, which also covers triggers, and rows that move up after a Resend or a Discard. The browser counts the clicks, so there is no delay of ours to tune.
A list of workflows or tuples is read again to the length that it had, and the workflows are patched in place.

A link that names a type which is not deployed now shows that type in its menu. A label's trailing blank is not trimmed, since it can be part of a label, but an empty list points it out.

**Test.** `TwoTeamsIT`. `ConsoleInTroubleIT` still demands the same place after Back.

**Cost.** One more list for each Back.
