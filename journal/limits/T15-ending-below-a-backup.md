# T15. A workflow that changed no tuple comes back from a backup as running

**Fixed, but for read-only workflows that wait, where no fix is possible. Known issue 81.**

[A fence](../bugs/ending-below-a-backup.md) now makes every such workflow end either in the backup or above its position.

A read-only workflow is ordered at its snapshot, and may then wait for hours. Take one that has its snapshot and waits for a service while a backup is made.

1. The service later answers yes.
2. It answers no.

The backup is the same, so it cannot hold the ending. The workflow cannot take a later position, since it has promised never to rewind, and may have made calls on what it saw.
A backup that waited for it might never end. So it comes back as running. It was acknowledged only after the backup's position was taken, and nothing that was acknowledged before that is missing.

`RestoreFaultsTest.aReadOnlyWorkflowThatIsOrderedBelowABackupHasEndedInIt` is expected to fail.
