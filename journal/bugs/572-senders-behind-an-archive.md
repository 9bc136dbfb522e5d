# 572. Senders who waited for the archive kept answers out

**How it showed.** While the archive's store was down, a few hundred repeats of one answered message of 60 KB made their node refuse further messages for that shard. Services' replies share that budget.

**Cause.** A request gave its bytes back only when it began a long poll. A repeat of an answered message has no poll, and held them while it waited for a cut.

**Fix.** They are given back at the home's first response.

**Test.** `MessageFaultsTest.sendersWhoWaitForTheArchiveKeepNoOtherOut`.

**Cost.** None known.
