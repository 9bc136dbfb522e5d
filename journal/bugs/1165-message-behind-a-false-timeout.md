# 1165: A message behind a false timeout pauses the workflow (open)

**Found by.** The simulation's dialogues, in one of about 2,200 seeds.

**How it shows.** A wait's last read misses a tuple, and another branch's message is delivered next. The check then finds the tuple, and rewinds to that read. The branch now tells what it has heard, and the run is paused at the message.

**Cause.** The message's line binds, though it was never appended and nothing outside had followed it.

**A fix.** None has been tried. A rewind could drop the lines behind a timeout that no check has confirmed, as it drops those behind an unsent call.

**Test.** The simulation's check `REPLIES`: "a harmless rewind has paused it".

It has no test: later changes gave its seed another story.
