# A restore said that its workflows pause, and they paid again

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** `restore --last-state` was interrupted before its last step, and run again without the flag. Six of six once deeds were repeated.

**Cause.** Whether workflows pause is said by a shard's last piece. A shard that had one acknowledged the second run's pieces unread.

**Fix.** A shard stores what its last piece said, and reports it. A run that would say otherwise is refused, also a `restore` after a `promote`. A promotion now sends its last pieces only after its wait, so that it can be interrupted there and run again with other options.

**Test.** `StandbyTest.oneThatWasClosedAsTheLastStateIsNotFinishedAsIfItPaused`.

**Why the simulation missed it.** It repeats steps, but never changes its mind.

**Cost.** One small record in each restored shard.
