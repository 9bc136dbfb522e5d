# A trigger that is deleted and defined again loses a restore's mark

**Found by.** A model that read the change which added the mark.

**How it showed.** After a restore, an idle consumer is deleted and defined again. Its backlog, which the old cluster had paid, was paid again with no pause.

**Cause.** The mark is in the definition, and a delete dropped that.

**Fix.** A marked trigger is only hidden, as a consumer with deeds is. A new trigger also takes the mark of any that may share its tuples, so another name is no way round. `RestoreMarks` asks a home which clusters are trusted.
Comparing with this cluster's id alone would have hidden every trigger after an upgrade or a planned move.

The first fix looked only at new triggers and present specs: [a change still passed it](1362-a-change-passes-the-mark.md).

**Tests.** `RestoredDeedsTest.aConsumerThatTakesADeletedOnesPlaceHasItsMark` and `aDeletedTriggerIsGoneOnceItsMarkIsTaken`. The simulation's operator left a restored cluster's triggers alone.

**Cost.** The hidden trigger's name is refused to another kind until it is resumed.
