package dev.fermata.core.home.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.Store;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.TimedIds;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The ids whose outcomes have been purged, so that a late repeat starts nothing. {@link TimedIds}
 * are kept until the <i>horizon</i> has passed them, and all that are older count as used. Other
 * ids are kept for good, the long ones as a hash.
 *
 * <p>Invariant: an id has a workflow or counts as used, from its first start on, unless it is that
 * of a transaction of the triggers' controller. So the horizon never falls.
 */
public final class UsedIds {
  /** The most that one command deletes. */
  private static final int EXPIRED_AT_ONCE = 512;

  private static final int DIGEST_BYTES = 16;

  /** No text in UTF-8 has this byte. */
  private static final byte HASHED = (byte) 0xff;

  /** The table, the mark, the hash that places the id, and its digest. */
  private static final int HASHED_KEY_BYTES = 2 + Long.BYTES + DIGEST_BYTES;

  private static final byte[] NOTHING = {};

  private final Store store;
  private boolean hasOldIds;
  private long horizon;

  /** The latest horizon that this replica has proposed as leader. It is not stored. */
  private long proposedHorizon;

  public UsedIds(Store store) {
    this.store = store;
    var stored = store.get(Table.ID_HORIZON.first());
    horizon = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    store.scan(
        Table.OLD_USED_IDS.first(),
        Table.OLD_USED_IDS.end(),
        (_, _) -> {
          hasOldIds = true;
          return false;
        });
  }

  /** Users learn the ids of children and of triggers' runs, and may repeat those too. */
  public static boolean isKept(Start start) {
    return start.hasStarter() || start.getParty() == Party.CLIENTS;
  }

  /**
   * Whether a user may have chosen the id, as anyone can foresee a schedule's. The cluster never
   * repeats its random ones too late.
   */
  private static boolean isChosen(Start start) {
    return start.getStarter().hasParent()
        ? !start.getSpareId().isEmpty()
        : start.getParty() == Party.CLIENTS
            || (start.getStarter().hasTrigger() && !start.hasTake());
  }

  public boolean forbid(Start start) {
    return isChosen(start) && has(start.getWorkflow());
  }

  /** Whether a start that is proposed now may be forbidden by the time that it is applied. */
  public boolean mayForbid(Start start) {
    var timed = proposedHorizon > horizon ? TimedIds.uuidOf(start.getWorkflow()) : null;
    return (timed != null && TimedIds.wallMillisOf(timed) < proposedHorizon) || forbid(start);
  }

  public boolean has(String id) {
    var timed = TimedIds.uuidOf(id);
    if (timed != null && TimedIds.wallMillisOf(timed) < horizon) {
      return true;
    }
    return store.get(timed == null ? keyOf(id) : keyOf(id, timed)) != null
        || (hasOldIds && store.get(Table.OLD_USED_IDS.key(id)) != null);
  }

  public void add(String id) {
    var timed = TimedIds.uuidOf(id);
    if (timed == null) {
      store.put(keyOf(id), NOTHING);
    } else if (TimedIds.wallMillisOf(timed) >= horizon) {
      store.put(keyOf(id, timed), NOTHING);
    }
  }

  private static byte[] keyOf(String id) {
    byte[] whole = Table.USED_IDS.key(id);
    if (whole.length <= HASHED_KEY_BYTES) {
      return whole;
    }
    var key = ByteBuffer.allocate(HASHED_KEY_BYTES).put(Table.USED_IDS.first()).put(HASHED);
    return key.putLong(placementOf(id)).put(sha256(id), 0, DIGEST_BYTES).array();
  }

  /** A UUID begins with its time, so these keys are in the order in which they expire. */
  private static byte[] keyOf(String id, UUID timed) {
    byte[] qualifier = TimedIds.qualifierOf(id).getBytes(UTF_8);
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + qualifier.length)
        .put(Table.TIMED_IDS.first())
        .putLong(timed.getMostSignificantBits())
        .putLong(timed.getLeastSignificantBits())
        .put(qualifier)
        .array();
  }

  private static byte[] sha256(String id) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(id.getBytes(UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** The time of the oldest timed id that is stored. */
  public OptionalLong oldestTimed() {
    var found = new ArrayList<byte[]>(1);
    store.scan(Table.TIMED_IDS.first(), Table.TIMED_IDS.end(), (key, _) -> !found.add(key));
    return found.stream().mapToLong(UsedIds::wallMillisOf).findFirst();
  }

  private static long wallMillisOf(byte[] timedKey) {
    return TimedIds.wallMillisOf(new UUID(Table.numberOf(timedKey), 0));
  }

  /** A leader calls this before it proposes to {@link #expire} ids. */
  public void willExpire(long beforeWallMillis) {
    proposedHorizon = Math.max(proposedHorizon, beforeWallMillis);
  }

  /** Raises the horizon to this time, and deletes some of the ids that it has passed. */
  public void expire(long beforeWallMillis) {
    if (beforeWallMillis > horizon) {
      horizon = beforeWallMillis;
      store.put(Table.ID_HORIZON.first(), ByteBuffer.allocate(Long.BYTES).putLong(horizon).array());
    }
    var passed = new ArrayList<byte[]>();
    store.scan(
        Table.TIMED_IDS.first(),
        Table.TIMED_IDS.end(),
        (key, _) ->
            wallMillisOf(key) < horizon && passed.add(key) && passed.size() < EXPIRED_AT_ONCE);
    passed.forEach(store::delete);
  }

  /** The first of the keys that a split must share out. Timed ids just expire in both halves. */
  public static byte[] first() {
    return Table.OLD_USED_IDS.first();
  }

  public static byte[] end() {
    return Table.USED_IDS.end();
  }

  /** The hash by which the id under such a key has its home. */
  public static long placementOf(byte[] key) {
    return key[1] == HASHED ? ByteBuffer.wrap(key).getLong(2) : placementOf(Table.workflowOf(key));
  }

  private static long placementOf(String id) {
    return Groups.hash(Namespace.localName(id));
  }

  /** Only for an id that a split has given to another home, in a log of a format before 11. */
  public void discard(String id) {
    store.delete(Table.OLD_USED_IDS.key(id));
    store.delete(keyOf(id));
  }
}
