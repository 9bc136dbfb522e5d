package dev.fermata.replication.store;

import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Mark;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StateHead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's disk at its start, and decides whether it is proven, unproven or lost. The
 * saved state is the starting point, and the log counts as far as it continues that state without a
 * gap. Recovery writes nothing, so a disk that was mounted by mistake can still be removed.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Not logged as a warning, since every replica except an initial member starts empty. */
  private static final String EMPTY = "its disk is empty";

  private final Host host;
  private final int group;
  private final StateHead state;
  private final LogHead.Builder head;
  private final List<Entry> tail = new ArrayList<>();

  /** Entries that were read after a gap in the files, and may since have been replaced. */
  private final List<Entry> unconfirmed = new ArrayList<>();

  private final boolean bootstraps;
  private long reached;
  private int reachedTerm;
  private boolean diverges;
  private String damage = "";

  public Recovery(
      Host host, int group, StateHead state, @Nullable LogHead found, boolean bootstrap) {
    this.host = host;
    this.group = group;
    this.state = state;
    Point applied = state.getApplied();
    reached = applied.getIndex();
    reachedTerm = applied.getTerm();
    bootstraps = bootstrap && found == null && reached == StateStore.GENESIS;
    if (found != null && !Tombstones.isTombstone(found)) {
      head = found.toBuilder().clearInherited();
      if (!found.getOwnToken().getHolder().isEmpty()) {
        head.clearOwnToken(); // No peer holds tokens any longer, so this disk is just unproven.
      }
      checkMark(found);
    } else {
      head = LogHead.newBuilder().setFloor(reached).setLast(reached).setLastTerm(reachedTerm);
      if (found != null) {
        head.setTombstone(found.getTombstone()).setFences(found.getFences());
      }
      Mark mark = host.disk.mark(group);
      if (!bootstraps) {
        lose(reached == StateStore.GENESIS ? EMPTY : "its log is missing");
      } else if (mark != null) {
        head.setInherited(mark);
      }
    }
  }

  /** The head of a replica that is created before its group begins. */
  public static LogHead blankHead(Host host, long bootstrapVersion) {
    Point genesis = StateStore.genesis(host, List.of()).getApplied();
    return LogHead.newBuilder()
        .setFloor(genesis.getIndex())
        .setLast(genesis.getIndex())
        .setLastTerm(genesis.getTerm())
        .setStanding(Standing.PROVEN)
        .setMark(Mark.newBuilder().setStart(host.uniqueNumber()))
        .setBootstrapVersion(bootstrapVersion)
        .build();
  }

  /**
   * Whether a replica was created for initial members that were then chosen again. It must not
   * count, since another machine may have created the group's real replica under this node id.
   */
  public static boolean isOfAnotherBootstrap(LogHead head, long bootstrapVersion) {
    return head.getBootstrapVersion() != 0 && head.getBootstrapVersion() != bootstrapVersion;
  }

  private void checkMark(LogHead found) {
    Mark mark = host.disk.mark(group);
    if (mark != null && MarkOrder.holds(found, mark)) {
      head.setInherited(mark);
      return;
    }
    if (head.getOwnToken().getNeedsMark() && host.enforces(Rule.TOKEN_MOVES_ONLY_AFTER_ITS_MARK)) {
      head.setOwnToken(head.getOwnToken().toBuilder().clearValue());
    }
    if (mark != null && !MarkOrder.mayFollow(found, mark)) {
      lose("its disk is older than what it has acknowledged");
    } else if (found.getStanding() == Standing.PROVEN) {
      head.setStanding(Standing.UNPROVEN);
    }
  }

  /** Whether this is the first start of one of the group's initial members. */
  public boolean bootstraps() {
    return bootstraps;
  }

  /** Whether the state is a copy to which nothing has been applied since. */
  public boolean beginsFromACopy() {
    return state.getCopied();
  }

  /** What was found wrong, in words for an operator; empty if nothing. */
  public String damage() {
    return damage;
  }

  /** The head to keep if the log is erased before it was replayed. */
  public LogHead remains() {
    return Tombstones.after(head);
  }

  /** Applies the committed entries that the state lacks, and returns the log. */
  public DurableLog replay(Consumer<Entry> apply, Runnable afterSync) {
    long applied = reached;
    if (applied < head.getFloor()) {
      lose("its state is missing, or older than its log");
    } else if (applied < head.getLast()) {
      host.disk
          .log()
          .scan(
              Keys.of(group, applied + 1),
              Keys.of(group, head.getLast() + 1),
              (key, value) ->
                  take(Keys.number(key), Checksummed.open(value, Entry.parser()), apply));
    }
    if (reached != head.getLast() || reachedTerm != head.getLastTerm()) {
      cutShort(applied);
    }
    if (reachedTerm > head.getTerm()) {
      head.setTerm(reachedTerm).clearVote();
    }
    if (!damage.isEmpty() && !damage.equals(EMPTY)) {
      LOG.warn("This replica of group {} must be refilled before it counts: {}", group, damage);
    }
    head.setCommit(reached - tail.size());
    var log = new DurableLog(host, group, head.build(), tail, afterSync);
    if (host.disk.logHasGap()) {
      log.trimUpTo(applied); // These entries were not read, so they may be replaced ones.
    }
    return log;
  }

  /**
   * Checks one stored entry, and returns whether the scan goes on. After a gap in the files, an
   * entry may be one that a later leader had replaced. It is confirmed by a following entry of the
   * log's last term, since neither such entries nor those that they continue have been replaced.
   */
  private boolean take(long index, @Nullable Entry entry, Consumer<Entry> apply) {
    if (entry == null || index != reached + unconfirmed.size() + 1) {
      return false;
    }
    int priorTerm = unconfirmed.isEmpty() ? reachedTerm : unconfirmed.getLast().getTerm();
    if (entry.getPriorTerm() != priorTerm) {
      diverges = unconfirmed.isEmpty();
      return false;
    }
    unconfirmed.add(entry);
    if (!host.disk.logHasGap() || entry.getTerm() == head.getLastTerm()) {
      unconfirmed.forEach(confirmed -> accept(confirmed, apply));
      unconfirmed.clear();
    }
    return true;
  }

  private void accept(Entry entry, Consumer<Entry> apply) {
    reached++;
    reachedTerm = entry.getTerm();
    if (reached <= head.getCommit()) {
      apply.accept(entry);
    } else {
      tail.add(entry);
    }
  }

  private void cutShort(long applied) {
    boolean useless = reached == applied;
    // A crash between installing a copy and emptying the log leaves exactly this, and loses
    // nothing.
    boolean superseded = state.getCopied() && useless && (diverges || head.getLast() <= applied);
    if (!superseded) {
      lose("its log is damaged, or older than its state");
    }
    if (useless) {
      head.setFloor(applied).setBytes(0);
    }
    head.setLast(reached).setLastTerm(reachedTerm);
  }

  private void lose(String why) {
    head.setStanding(Standing.LOST);
    if (damage.isEmpty()) {
      damage = why;
    }
  }
}
