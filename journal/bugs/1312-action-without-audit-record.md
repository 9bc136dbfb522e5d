# 1312. An audited action can take effect with no record

**Who found it.** An outside review, in the manual.

**Cause.** The record was queued, and synced up to 0.1 s later. If the disk failed it was dropped. The action waited for neither.

**Fix.** The route's handler runs only once its `requested` record is synced, with the folder of a new file. Otherwise the request gets 503, and a client asks another node.

**A mistake on the way.** A request with no stamp was dated after that wait, so a slow audit disk would have made an old one look new. The wait now counts towards its age.

**Test.** `OpenNodeIT.anActionWhoseRecordCannotBeWrittenDoesNotHappen`.

**Cost.** One sync for each cancel and each operator's request, which concurrent ones share. A node that cannot write its audit log serves none of them. A crash can still lose an `answered` record.
