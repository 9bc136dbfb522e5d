# The order of questions

This rule has been replaced by [replay, retry or pause](replay-retry-or-pause.md), and its classes are deleted.

The [transcript](transcript.md) guards a reply that a run has had. One that comes after the rewind has no line, so it needed only that the old calls were made again.

**The rule: the outside must have seen what a run with no rewind could have shown it.** So nothing new may lead to an old call or report, and those keep their order.
A wait that was open at the rewind is held to the same, since somebody may have been about to answer it for hours.

Each branch has a sum of the outputs that have led to it, through forks, joins and private channels. A call's facts keep that sum, and the transcript's head keeps those of the open waits.
`OutputOrder` compares them, and a difference puts every new reply in doubt.

## What lost

- **Comparing the whole run with the earlier one's last state.** While one branch repeats a timer, another may get news and go on, so a harmless run never passes through that state.
- **The order in which calls were sent.** It needs no new field, but labels have no place in it.
- **Sums through shared channels.** Rivals for stock take no turns, so harmless runs would differ.

## Wrong guesses

- Waits for other branches were known only by their branch. A new `join` then counted as the old wait for a relayed reply.
- An open wait counted as reached only after the same outputs of its own branch. An answer that a new message had overtaken then paused a harmless run.
- Such waits were owed for ever. A listener that had once been in a fork was paused much later.

## Cost

Up to six bytes in the facts of each call that is no GET. Any workflow that listens after an output now stores a transcript. A changed deed before a reply needs two waivers.
