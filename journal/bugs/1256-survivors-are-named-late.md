# 1256. With a token store, a power cut within 30 s of a death stopped a group

**Who found it.** A model that tried to refute [T4](../limits/T04-reboot-after-a-death.md), on paper.

**Cause.** The proof needs only the time to notice a death and commit one entry. Survivors were named after 20 s, which was chosen for dropping a voter.

**Fix.** A leader names them as soon as the view has the others as down, which takes about 3 s. The rules for a naming are the same, and the models let one happen at any time.

**Test.** `AssumptionsTest.soTheyDoWithATokenStore`.

**Cost.** After an absence of a few seconds, a voter that returns needs the store to stand in for another, until one more entry is committed. Each such absence leaves a small object in the store.
