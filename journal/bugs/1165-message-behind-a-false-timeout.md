# 1165: A message behind a false timeout pauses the workflow

**Found by.** The simulation's dialogues, in one of about 2,200 seeds.

**How it shows.** A wait's last read misses a tuple, and another branch's message is delivered next. The check then finds the tuple, and rewinds to that read. The branch now tells what it has heard, and the run is paused at the message.

**Cause.** The message's line binds, though it was never appended and nothing outside had followed it.

**Fix.** No message or awaited tuple follows a timeout until a check has confirmed that. Dropping the lines at the rewind was weighed, but a rewind to an earlier match cannot tell whether the timeout was true.

**Test.** `RacingInputsTest.aMessageBindsNoRunToATimeoutThatTheCheckUndoes`.

**Cost.** One more append where such an input comes in the same step as a timeout.
