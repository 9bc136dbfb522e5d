package dev.fermata.core.home.tables;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.CallClaim;
import dev.fermata.core.schema.ClaimRecord;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Which calls each recent claim may lease, for the services whose broker this shard is. A claim's
 * calls have many homes, so this is the one place where all tries of that claim meet. After a split
 * both halves have the earlier records, until they expire.
 *
 * <p>Invariant: a claim's calls change only for the one request that has ever asked about it. So a
 * request that lingers on a frozen node can lease nothing that its worker's repeat was not shown.
 */
public final class ClaimRecords {
  private static final Key RECORDS = Key.of(0x72);
  private static final Key BY_EXPIRY = Key.of(0x73);
  private static final int MAX_FORGOTTEN_AT_ONCE = 1_000;

  private final Store store;

  /** A lower bound on the records' expiries. Scans begin there, to skip deleted keys. */
  private long earliestExpiry;

  public ClaimRecords(Store store) {
    this.store = store;
  }

  public @Nullable ClaimRecord find(CallClaim claim) {
    var stored = store.get(keyOf(claim));
    return stored == null ? null : Stored.parse(ClaimRecord.parser(), stored);
  }

  /**
   * The lease of a claim with this nonce. Earlier releases compute it at each try, and so lose it
   * in another cluster. This one keeps it in the record, and must agree with them during an
   * upgrade.
   */
  public static long leaseOf(long nonce, String cluster) {
    return (nonce ^ ((long) cluster.hashCode() << 1)) | 1;
  }

  /** Whether this claim would get new calls, given its present record. */
  public static boolean takesCalls(CallClaim claim, @Nullable ClaimRecord record) {
    return record == null
        || (record.getAsker() == claim.getAsker() && record.getRound() < claim.getRound());
  }

  /** Records a claim's calls, unless it has some already. Returns the record that stands. */
  public ClaimRecord record(CallClaim claim, long time) {
    var before = find(claim);
    var record = before == null ? ClaimRecord.newBuilder() : before.toBuilder();
    if (takesCalls(claim, before)) {
      record.clearCalls().addAllCalls(claim.getCallsList()).setNonce(claim.getNonce());
      record.setAsker(claim.getAsker()).setRound(claim.getRound());
      record.setLeaseMillis(claim.getLeaseMillis()).setLease(claim.getLease());
    } else if (record.getAsker() != claim.getAsker()) {
      record.clearAsker();
    }
    long leaseMillis = record.getCallsCount() == 0 ? 0 : record.getLeaseMillis();
    var result =
        record.setKeptUntil(time + leaseMillis + WorkflowTimings.CLAIM_KEPT_MILLIS).build();
    var key = keyOf(claim);
    if (before != null) {
      store.delete(BY_EXPIRY.and(before.getKeptUntil()).andRaw(key).bytes());
    }
    store.put(key, result.toByteArray());
    store.put(BY_EXPIRY.and(result.getKeptUntil()).andRaw(key).bytes(), new byte[0]);
    earliestExpiry = Math.min(earliestExpiry, result.getKeptUntil());
    return result;
  }

  public boolean hasExpired(long time) {
    if (earliestExpiry < time) {
      var from = BY_EXPIRY.and(earliestExpiry).bytes();
      earliestExpiry = Long.MAX_VALUE;
      store.scan(
          from,
          BY_EXPIRY.end(),
          (key, _) -> {
            earliestExpiry = BY_EXPIRY.partsAfter(key).number();
            return false;
          });
    }
    return earliestExpiry < time;
  }

  public void forgetExpired(long time) {
    if (!hasExpired(time)) {
      return;
    }
    var expired = new ArrayList<byte[]>();
    store.scan(
        BY_EXPIRY.and(earliestExpiry).bytes(),
        BY_EXPIRY.and(time).bytes(),
        (key, _) -> expired.add(key) && expired.size() < MAX_FORGOTTEN_AT_ONCE);
    for (var key : expired) {
      var parts = BY_EXPIRY.partsAfter(key);
      earliestExpiry = parts.number();
      store.delete(parts.raw());
      store.delete(key);
    }
  }

  private static byte[] keyOf(CallClaim claim) {
    return RECORDS.and(claim.getService()).and(claim.getId()).bytes();
  }
}
