# A record that gained a `long` hid every stored tuple

**Found by.** A model that wrote none of the code, when it built an application from the manual.

**How it showed.** A second deploy added `long limit` to `Account`. Every stored account was then malformed, `tryRead` passed over it, and a workflow committed "no account". The deploy warned only about old workflows.

**Cause.** A malformed tuple counted as absent. That was chosen so that one bad tuple would not kill each consumer ([migration](../migration.md#malformed-tuples)), and it treated good data in an older form in the same way.

**Fix.** A deploy refuses the change, and a workflow pauses before it takes an unreadable tuple for absent. See [changed records](../changed-records.md).

**Test.** `ChangedRecordsTest` and `CompatibilityTest`.
