# 962. `drain` returns while once calls are out

**Who found it.** A model that wrote none of the code, while attacking the fix that lets a clean stop wait for its calls.

**How it showed.** The command said that the node could be stopped for good. Its machine was switched off at once, and 5 to 8 calls that the bank had paid were `lost`. That showed in two runs of two, and in 5ddb48be too.

**Cause.** A drain's progress counts only replicas.

**Fix.** A draining node without replicas *retires*: its workers drop their runs and take no work, as in a clean stop, and homes are told so. Once no lane has a once call out or a report unrecorded, its heartbeat says that, and the view shows it. The command waits for it. An `--undo` brings the workers back.

Counting calls alone would not do. A run that is still there can be granted another just after the count was zero.

**Test.** `CallsInCleanStopsTest.aNodeCanBeSwitchedOffOnceItsDrainIsDone`. The simulation's checker excuses a once call that is lost near a crash.

**Cost.** A drain lasts as long as its slowest once call. The view and the API's answer have one more field.
