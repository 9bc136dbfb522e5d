# `upgrade --check` listed workflows that would go on

Found by the outside audit's `parked-read-only`. Its rule was then loosened, and the cause was not found.

## How it showed

The dry run said of 5 workflows in 271 that each "no longer makes one of its timers". In each, an answer had beaten a timer. Most such races were not listed.

## Cause

Those five timers had fired after the answer came, but before the worker's cancel. So no event names them, and they do not count as cancelled. An earlier release gave a timer another identity, or none, so `Ledger` holds it back until the replay ends or an event names it. By then its branch had lost the race. The timer was never used, and the check took that for never made.

`ConversionCheck` also converts the workflows of ed741bd2, so those would really have been paused.

## Fix

On trial, a timer that has ended counts as made once the program asks for it. The audit again demands that the dry run lists nothing.

## Test

`BeatenTimersTest` pauses the workflow while the answer comes and the timer fires. The simulation runs one release only, so its timers' identities always agree.

## Cost

None.
