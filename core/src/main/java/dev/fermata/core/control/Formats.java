package dev.fermata.core.control;

import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.core.workflow.binding.Encoding;
import java.util.Collection;
import java.util.Optional;

/**
 * Numbers the formats of all that nodes store and send, so that a cluster can be upgraded one node
 * at a time. It follows CockroachDB's cluster version, in two steps:
 *
 * <ol>
 *   <li>Once every node reports that it can read a format, the view <i>requires</i> it. A node that
 *       has saved such a view no longer starts under a build that cannot read it.
 *   <li>Once every node has saved that view, the format is <i>switched on</i>.
 * </ol>
 *
 * <p>Invariant: nothing is written in a format that is not switched on. To change a format, add a
 * constant here, go on reading the old form, and write the new one only where {@link #isOn}. A
 * shard's replicas see the view at different times, so only a leader may call that. What a command
 * does must depend on the command alone.
 */
public final class Formats {
  /** The name of this build, as nodes report it. */
  public static final String VERSION = "0.1.0";

  /** The oldest format that can be upgraded in place. Earlier ones need a backup and a restore. */
  public static final int OLDEST = 3;

  /** Shards log and store whether they are read-only, and say so in their answers. */
  public static final int READ_ONLY_MODE = 4;

  /** Shards log their splits, and the view has shards without keys. */
  public static final int RESHARDING = 4;

  /** A workflow's record keeps the last lines that its program logged. */
  public static final int PROGRAM_LOG = 4;

  /** Early retries, stale attempts, rejected access tokens and truncated answers. */
  public static final int ATTEMPT_DETAILS = 4;

  /** Shards keep their changes, with the workflows' ids, and workflows may be read-only. */
  public static final int CHANGE_FEED = 5;

  /** A start may name a tuple to take, and a transaction may require or exclude tuples. */
  public static final int TRIGGERS = 5;

  /** Homes index their waits by channel, and ask shards which channels have changed. */
  public static final int WAITS_BY_CHANNEL = 6;

  /** A new shard's replicas are all created on disk before any of them runs. */
  public static final int TWO_PHASE_BOOTSTRAP = 6;

  /** A worker may run a start that is not logged yet, and its first append says which. */
  public static final int EARLY_START = 6;

  /** A home keeps its new workflows in one list, before it gives them index entries. */
  public static final int DEFERRED_INDEXING = 6;

  /** A detached call's 202 or refusal names the attempt that got it. */
  public static final int RESPONSE_NONCE = 6;

  /** A shard applies a large commit with several commands. */
  public static final int SLICED_COMMITS = 6;

  /** A lane may ask one voter to get its positions from the others. */
  public static final int POSITION_PROXIES = 6;

  /** A workflow may be started with the third encoding, whose patterns carry outlines. */
  public static final int THIRD_ENCODING = 7;

  /** A restored cluster adds a random offset to both halves of its positions. */
  public static final int POSITION_OFFSETS = 7;

  /** Gossip passes on the new addresses of members. */
  public static final int MOVED_MEMBERS = 7;

  /** Members may send each other gossip that can be relayed. */
  public static final int MEMBER_GOSSIP = 8;

  /** Gossip names the nodes that have been given a view, and are not in it yet. */
  public static final int NEWCOMERS = 8;

  /** A contender may ask for a longer exclusive reservation. */
  public static final int LONG_TURNS = 7;

  /**
   * Workflows note what their keys stand for, and journal renamings after a rewind. Homes keep the
   * worker's order of answers, and open cancelled calls again.
   */
  public static final int STABLE_REWINDS = 7;

  /** A start names its parent or trigger, and its outcome is kept until that is done with it. */
  public static final int PINNED_STARTS = 7;

  /** A home can be asked whether it has a start, without taking that start. */
  public static final int START_LOOKUP = 7;

  /** A schedule's definition keeps the earlier timetables that still owe times. */
  public static final int OWED_TIMES = 7;

  /** A reclaim gives a bounded number of bytes to the new sender. */
  public static final int BOUNDED_RECLAIMS = 7;

  /** After a read-only period, a sender is told to repeat its held append or reclaim. */
  public static final int ASK_AGAIN = 7;

  /** A round of the change feed names the one large commit that shards may send. */
  public static final int ONE_LARGE_COMMIT = 7;

  /** The view says which of a node's processes had its relapses. */
  public static final int RELAPSED_START = 7;

  /** A home logs a fence for each backup, and then refuses endings that were checked below it. */
  public static final int BACKUP_FENCES = 8;

  /** A schedule's state keeps the spans of the times that it has started or skipped. */
  public static final int HANDLED_SPANS = 8;

  /** An outcome keeps a receipt for each answer that a service has posted. */
  public static final int KEPT_RECEIPTS = 8;

  /** An answer records the charset that its service declared. */
  public static final int ANSWER_CHARSETS = 8;

  /** A transaction's start may carry the outlines of the records that it takes. */
  public static final int TAKE_OUTLINES = 8;

  /** A workflow may be started with the fourth encoding. */
  public static final int FOURTH_ENCODING = 8;

  /**
   * Any workflow's checkpoints have the third edition's shapes, and may be compressed or in pieces.
   */
  public static final int LARGE_CHECKPOINTS = 8;

  /** A channel whose indexes are all taken may have extra ones, which replace each other. */
  public static final int EXTRA_INDEXES = 8;

  /** A rewind renews a workflow's limits on calls and answers. */
  public static final int RENEWED_LIMITS = 8;

  /** Candidates discard fenced votes, so a group of five admits replicas without hearing all. */
  public static final int ADMISSIONS_BY_MAJORITY = 8;

  /** A cluster that was never restored adds a random offset to its positions too. */
  public static final int OFFSET_AT_FOUNDING = 8;

  /** A contender may renew an exclusive reservation. */
  public static final int RENEWED_TURNS = 8;

  /** Notes also hold operations, winners of races, the order of answers and whole items. */
  public static final int FULL_NOTES = 8;

  /** A migration stores the new program's notes, and cancels the calls that it leaves behind. */
  public static final int FULL_MIGRATIONS = 8;

  /** The view says how long a shard's log was when it arrived on its only voter. */
  public static final int ARRIVAL_INDEX = 8;

  /** Operators' requests carry stamps, which the view, workflows and triggers record. */
  public static final int STAMPS = 8;

  /** A node names the groups whose copies its disk has no room for. */
  public static final int GROUPS_WITHOUT_ROOM = 8;

  public static final int NEWEST = 8;

  private Formats() {}

  public static boolean isOn(int format, View view) {
    return view.getFormat() >= format;
  }

  /** The newest encoding that every node of the cluster can run. */
  public static Encoding encodingOfNewWorkflows(View view) {
    if (isOn(FOURTH_ENCODING, view)) {
      return Encoding.V3;
    }
    return isOn(THIRD_ENCODING, view) ? Encoding.V2 : Encoding.V1;
  }

  /** Why a node that reads up to this format must not run in this cluster, for an operator. */
  public static Optional<String> whyTooOld(int maxFormat, View view) {
    if (view.getRequiredFormat() <= maxFormat) {
      return Optional.empty();
    }
    return Optional.of(
        ("Cluster %s has been upgraded to format %d, and this node (Fermata %s) reads only up to"
                + " format %d. Its data was not changed. Start it with a newer Fermata, and without"
                + " --max-format.")
            .formatted(view.getCluster(), view.getRequiredFormat(), VERSION, maxFormat));
  }

  /** Why this build cannot take over a data folder that holds this view. */
  public static Optional<String> whyTooNew(View view) {
    if (!Views.isBootstrapped(view) || view.getFormat() >= OLDEST) {
      return Optional.empty();
    }
    return Optional.of(
        ("This data folder is in a format before %d, which Fermata %s cannot upgrade in place. It was"
                + " not changed. Take a backup with the version that wrote it, and restore that.")
            .formatted(OLDEST, VERSION));
  }

  static int readByAll(Collection<NodeInfo> nodes) {
    return nodes.stream().mapToInt(NodeInfo::getMaxFormat).min().orElse(0);
  }
}
