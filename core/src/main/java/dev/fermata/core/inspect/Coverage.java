package dev.fermata.core.inspect;

/** Which shards a list must cover. */
public enum Coverage {
  /** A page fails unless every shard answers, so whoever follows the cursors gets every row. */
  ALL_SHARDS,

  /** A page leaves out the shards that do not answer, and names them. It is for use in outages. */
  PARTIAL
}
