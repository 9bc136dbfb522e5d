# 574. A stop of the archive was refused, though it had worked

**How it showed.** In a seed with an archive, the operator's stop got 409, "Another change of the archive overtook this one".

**Cause.** A second copy of the request reached the control group after the first had taken effect, and the archive had gone from stopping to off.

**Fix.** A stop that finds the archive stopping or off succeeds, and changes nothing.

**Test.** `StalledArchiveTest.aStopThatIsResentOnceItIsCompleteIsNotRefused`.

**Cost.** None known.
