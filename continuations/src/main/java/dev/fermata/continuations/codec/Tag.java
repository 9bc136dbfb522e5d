package dev.fermata.continuations.codec;

/** The byte that starts each step in a checkpoint. The order is part of the format. */
enum Tag {
  NULL,
  FALSE,
  TRUE,
  BYTE,
  SHORT,
  CHAR,
  INT,
  LONG,
  FLOAT,
  DOUBLE,
  STRING,
  BYTES,
  LONGS,
  CONSTANT,
  AGAIN,
  CREATE,
  FILL,
  DISCARD
}
