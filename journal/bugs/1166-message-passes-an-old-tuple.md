# 1166: A new message passes an old tuple during a restarted timeout (open)

**Found by.** The simulation's dialogues, in one of about 2,200 seeds.

**How it shows.** One branch's poll times out, and then another takes a tuple from a common channel. After a rewind the poll listens again. A new message is let in, ahead of that older tuple.

**Cause.** A timeout that no call or reply has followed holds nothing back, and the tuple counts as data. It is withheld for its old line, so its position is not compared.

**A fix.** None has been tried. A new reply drops the old lines anyway, so they could be dropped before the positions are compared.

**Test.** The simulation's check `REPLIES`: "came as".

`OpenSeedsTest.aNewMessagePassesNoOldTuple` shows it, and is expected to fail.
