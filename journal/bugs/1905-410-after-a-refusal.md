# 1905. A 410 did not withdraw a deed that had been refused in doubt

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** A booking got 502 and then 404. Its post got 410, and the service undid it. The consumer's next attempt committed on its key.

**Cause.** Only a call that was given up, or had used up its attempts, was noted as withdrawn.

**Fix.** Each 410 is noted.

**Test.** `ConsumerDeedsTest.norIsOneThatWasRefusedInDoubtBeforeThat410`. The simulation does not compare 410s across attempts.

**Cost.** That tuple waits for a person.
