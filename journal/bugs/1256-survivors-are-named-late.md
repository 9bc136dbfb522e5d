# 1256. With a token store, a power cut within 30 s of a death still stops a group of three

**It is open.** A model that tried to refute [T4](../limits/T04-reboot-after-a-death.md) found it, on paper.

**Cause.** The proof needs only the time to notice a death and commit one entry. Survivors are named after 20 s, which was chosen for dropping a voter.

**A fix that is known.** Name them as soon as the view has the node as down. It was not built. After any absence of a few seconds, two proven replicas would then need the store to go on without the third, where today they need nobody.

**Test.** `AssumptionsTest.soTheyDoWithATokenStore` is expected to fail. The simulation's operator helps in this case.
