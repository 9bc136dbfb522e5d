package dev.fermata.core.workflow;

/** Only so that checkpoints of format 8, which name this record, can be read. */
@SuppressWarnings("ArrayRecordComponent")
record RecentDraws(long[] sites, long[] keys, int earlier) {}
