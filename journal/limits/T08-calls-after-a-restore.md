# T8. After a restore, later calls are made again

**The operator's choice, and no fix is possible.**

1. The cluster is lost just after a backup. A workflow in it has not made its call, and must make it after the restore.
2. The cluster runs on, makes the call, and is then lost.

The backup's file is the same, and it is all that the new cluster has. To treat every later once call as `lost` would abort workflows that never sent anything.

Going back to a backup is an operator's command, and [the guide](../../docs/backup.md#restoring) says what it repeats. A planned move repeats no call: `fermata read-only` before
the backup stops all new ones. Keyed calls keep their keys in either case.

**Later.** The backup cannot know, but the cluster can ask: a restored workflow now [pauses before its next deed](../deeds-made-twice.md#the-pause-after-a-restore).
