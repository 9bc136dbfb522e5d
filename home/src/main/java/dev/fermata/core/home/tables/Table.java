package dev.fermata.core.home.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The key prefixes of this package's tables in a shard's store. A key is the table's byte, followed
 * by a workflow id, a number or both.
 */
public enum Table {
  RECORDS(0x50),
  AGENDAS(0x51),
  SEGMENTS(0x52),
  CHECKPOINTS(0x53),
  /** This and the next are found only in backups from before {@link #BATCHES}. */
  FINISHED(0x54),
  PURGED(0x55),
  CALL_PAGES(0x56),
  REQUESTS(0x57),
  ANSWERS(0x58),
  FIELDS(0x59),
  HISTORIES(0x5a),
  BATCHES(0x5b),
  PINS(0x62),
  /** Only formats before 11 wrote it. */
  OLD_USED_IDS(0x63),
  USED_IDS(0x64),
  TIMED_IDS(0x65),
  ID_HORIZON(0x66),
  ANNOUNCED(0x67),
  BACKUP_FENCE(0x6e),
  RESTORE(0x6d);

  private final byte prefix;

  Table(int prefix) {
    this.prefix = (byte) prefix;
  }

  public byte[] first() {
    return new byte[] {prefix};
  }

  public byte[] end() {
    return new byte[] {(byte) (prefix + 1)};
  }

  public byte[] key(String workflow) {
    var id = workflow.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + id.length).put(prefix).put(id).array();
  }

  public byte[] key(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
  }

  public byte[] key(String workflow, long event) {
    var id = workflow.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + id.length + Long.BYTES)
        .put(prefix)
        .put(id)
        .putLong(event)
        .array();
  }

  public boolean has(byte[] key) {
    return key.length > 0 && key[0] == prefix;
  }

  public static String workflowOf(byte[] key) {
    return new String(key, 1, key.length - 1, UTF_8);
  }

  public static long numberOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }
}
