package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.schema.journal.SeenCopies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which copies belong to which of a workflow's reservations, and how far a cut lowers the claims. A
 * <em>lot</em> is one reservation through all its changes.
 *
 * <p>After a cut it is as if those copies had never been taken. Every lower bound on their tuple
 * since their grant has counted them, and so falls by as many. A bound from before the grant stays.
 * So does all that was claimed before an upper bound on the channel: that has counted the copies as
 * well, and without them it would leave room for tuples that its match has not seen.
 */
public final class Lots {
  /** One reservation. It passes to a branch's parent, or is dropped, with its staged takes. */
  public static final class Lot {
    private final long id;
    private final List<Grant> grants = new ArrayList<>(1);
    private int holder;
    private long millis;
    private boolean isGranted;

    private Lot(long id, int holder, long millis) {
      this.id = id;
      this.holder = holder;
      this.millis = millis;
    }

    public long id() {
      return id;
    }

    /** The duration that was last asked for. */
    public long millis() {
      return millis;
    }

    public void renewFor(long millis) {
      this.millis = millis;
    }

    /** False until its first copies are granted. */
    public boolean isGranted() {
      return isGranted;
    }

    public long copies() {
      return grants.stream().mapToLong(it -> it.copies).sum();
    }

    /** Its copies, in the order of their grants. */
    public List<Row> all() {
      return rows(it -> it.copies);
    }

    /** Those that need a ticket. */
    public List<Row> committed() {
      return rows(it -> it.committed);
    }

    private List<Row> rows(ToLongFunction<Grant> copies) {
      var sums = new LinkedHashMap<ByteString, Long>();
      grants.forEach(it -> sums.merge(it.of.tuple, copies.applyAsLong(it), Long::sum));
      return sums.entrySet().stream()
          .filter(it -> it.getValue() > 0)
          .map(it -> Row.newBuilder().setTuple(it.getKey()).setCount(it.getValue()).build())
          .toList();
    }
  }

  /** The fields of this class and the next are described in {@link SavedChannels.Grants}. */
  private static final class Grants {
    final Pattern pattern;
    final ByteString tuple;
    final List<Grant> all = new ArrayList<>(1);
    long fixedMin;

    Grants(Pattern pattern, ByteString tuple, long fixedMin) {
      this.pattern = pattern;
      this.tuple = tuple;
      this.fixedMin = fixedMin;
    }

    long min() {
      return all.stream().mapToLong(it -> it.min).reduce(fixedMin, Math::max);
    }
  }

  private static final class Grant {
    final Grants of;
    final long lot;
    final int number;
    long copies;
    long committed;
    long min;

    Grant(Grants of, long lot, int number, long copies, long committed) {
      this.of = of;
      this.lot = lot;
      this.number = number;
      this.copies = copies;
      this.committed = committed;
    }
  }

  private final Claims claims;
  private final Map<Long, Lot> byId = new LinkedHashMap<>(0);
  private final Map<Integer, Lot> growing = new LinkedHashMap<>(0);
  private final Map<Pattern, Grants> byPattern = new LinkedHashMap<>(0);

  Lots(Claims claims) {
    this.claims = claims;
  }

  /** Begins a lot, which gets the branch's next reserved copies. */
  public void begin(long id, int branch, long millis) {
    var lot = new Lot(id, branch, millis);
    byId.put(id, lot);
    grow(lot);
  }

  public void grow(Lot lot) {
    growing.put(lot.holder, lot);
  }

  /** The lot for which this branch is reserving copies. */
  public @Nullable Lot grownBy(int branch) {
    return growing.get(branch);
  }

  public @Nullable Lot heldBy(int branch, long id) {
    var lot = byId.get(id);
    return lot != null && lot.holder == branch ? lot : null;
  }

  /** Adds what the branch has found to its growing lot, and returns that. It has no claims yet. */
  public @Nullable Lot add(
      int branch, List<Want> wants, Finding finding, ToLongFunction<SeenCopies> committed) {
    var lot = growing.remove(branch);
    if (lot == null) {
      return null;
    }
    for (var pick : finding.getPicksList()) {
      var grants =
          byPattern.computeIfAbsent(
              OwnChannels.patternOf(pick, wants),
              it -> new Grants(it, pick.getTuple(), claims.minOf(it)));
      var grant =
          new Grant(
              grants, lot.id, lot.grants.size(), pick.getCopies(), committed.applyAsLong(pick));
      grants.all.add(grant);
      lot.grants.add(grant);
    }
    lot.isGranted |= finding.getAlternative() > 0 && !finding.getReserved();
    if (!lot.isGranted) {
      byId.remove(lot.id);
    }
    return lot;
  }

  /** Removes the lot's last copies, lowers the claims, and returns what is to be given back. */
  public List<Row> cut(Lot lot, long copies) {
    var cut = new ArrayList<Row>();
    long left = copies;
    for (var grant : lot.grants.reversed()) {
      long fewer = Math.min(left, grant.copies);
      if (fewer > 0) {
        left -= fewer;
        grant.copies -= fewer;
        grant.committed = Math.max(0, grant.committed - fewer);
        var all = grant.of.all;
        all.subList(all.indexOf(grant), all.size())
            .forEach(later -> later.min = Math.max(0, later.min - fewer));
        claims.lower(grant.of.pattern, grant.of.min());
        cut.add(Row.newBuilder().setTuple(grant.of.tuple).setCount(fewer).build());
      }
    }
    return cut;
  }

  /** Hears the claims of one match. */
  void claimed(List<Claim> made) {
    if (byPattern.isEmpty()) {
      return;
    }
    for (var claim : made) {
      var grants = byPattern.get(claim.getPattern());
      if (grants != null) {
        var last = grants.all.getLast();
        last.min = Math.max(last.min, claim.getMin());
      }
    }
    var bounded = made.stream().filter(Claim::hasMax).map(it -> it.getPattern().getChannel());
    for (var channel : bounded.distinct().toList()) {
      byPattern.values().stream()
          .filter(it -> it.pattern.getChannel().equals(channel))
          .forEach(it -> it.fixedMin = it.min());
    }
  }

  void merge(int branch, int parent) {
    if (!byId.isEmpty()) {
      byId.values().stream().filter(it -> it.holder == branch).forEach(it -> it.holder = parent);
    }
  }

  void drop(Set<Integer> branches) {
    if (!byId.isEmpty()) {
      byId.values().removeIf(it -> branches.contains(it.holder));
      growing.keySet().removeIf(branches::contains);
    }
  }

  void save(SavedChannels.Builder saved) {
    for (var lot : byId.values()) {
      saved
          .addLotsBuilder()
          .setId(lot.id)
          .setHolder(lot.holder)
          .setMillis(lot.millis)
          .setIsGranted(lot.isGranted)
          .setIsGrowing(lot.equals(growing.get(lot.holder)));
    }
    for (var grants : byPattern.values()) {
      var each = saved.addGrantsBuilder().setPattern(grants.pattern).setTuple(grants.tuple);
      each.setFixedMin(grants.fixedMin);
      for (var grant : grants.all) {
        each.addGrantsBuilder()
            .setLot(grant.lot)
            .setNumber(grant.number)
            .setCopies(grant.copies)
            .setCommitted(grant.committed)
            .setMin(grant.min);
      }
    }
  }

  void restore(SavedChannels saved) {
    for (var each : saved.getLotsList()) {
      var lot = new Lot(each.getId(), each.getHolder(), each.getMillis());
      lot.isGranted = each.getIsGranted();
      byId.put(lot.id, lot);
      if (each.getIsGrowing()) {
        grow(lot);
      }
    }
    for (var each : saved.getGrantsList()) {
      var grants = new Grants(each.getPattern(), each.getTuple(), each.getFixedMin());
      byPattern.put(grants.pattern, grants);
      for (var it : each.getGrantsList()) {
        var grant =
            new Grant(grants, it.getLot(), it.getNumber(), it.getCopies(), it.getCommitted());
        grant.min = it.getMin();
        grants.all.add(grant);
        var lot = byId.get(grant.lot);
        if (lot != null) {
          lot.grants.add(grant);
        }
      }
    }
    byId.values().forEach(lot -> lot.grants.sort(Comparator.comparingInt(it -> it.number)));
  }
}
