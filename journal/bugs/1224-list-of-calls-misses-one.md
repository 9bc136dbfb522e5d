# The list of undelivered calls missed one between two pages

**Found by** a model that tested the operator's commands, and wrote none of the code.

**How it showed.** A call whose attempt failed between two pages was on neither.

**Cause.** The list went through the queue's sections in turn, and calls move between those in both directions.

**Fix.** It merges the sections by service and due time. No attempt makes a call due sooner, so none moves behind a cursor. One may be on two pages, and the commands drop the repeat. The command and the console still show failed calls first.

An index by a key that never changes would spare the repeats, but every after-commit call would pay for it, and old data would lack it.

A discard also missed a refused ending while that was being sent again. It now finds it.

**Test.** `LateRepairsTest.aListMissesNoCallThatIsRetriedOrFailsBetweenItsPages`. The simulation does not check such lists.

**Cost.** `GET /v1/calls` no longer has the failed ones first. A page reads up to six times its rows.
