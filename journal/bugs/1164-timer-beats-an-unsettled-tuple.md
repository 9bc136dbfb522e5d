# 1164: A timer in another branch beats a tuple that was acknowledged in time (open)

**Found by.** The simulation's dialogues, in one of about 900 seeds.

**How it shows.** A wait races a sleep in another branch. Its reply is acknowledged in time. During a fault the worker reads the channel, finds nothing, and lets the timer win.

**Cause.** From reading, and not confirmed: a read is provisional, so it does not wait for a hold whose home is down. A timed wait has its absence checked at a position, but a blocked one has not.

**A fix.** None has been tried. The absences of all blocked matches could be checked at the timer's position, before anything follows from it.

**Test.** The simulation's check `REPLIES`: "though its reply came in time".

It has no test: later changes gave its seed another story.
