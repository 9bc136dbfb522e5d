package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.archive.PieceFeed;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.inspect.LaterPrepares;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.Bookmark;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.objects.StoreClients;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A restore from an archive. It can move its goal, which makes its cluster a standby. */
public final class ArchiveRestore extends Restore {
  /** A standby that is far behind still tells of its progress. */
  private static final int CUTS_AT_ONCE = 512;

  /** A listing is slow, but only that sees past several lost cuts. */
  private static final int SEARCHES_FOR_A_LISTING = 32;

  private final Archive archive;
  private final ArchiveReader reader;
  private final boolean lostLastCut;
  private ArchiveCut goal;
  private long searchesInVain;

  /** Whether an operator has chosen the goal, and so may take a standby back to it. */
  private boolean chosen;

  /** Prepares a restore to the latest cut. */
  public ArchiveRestore(String url) {
    this(url, StoreClients.open(url));
  }

  ArchiveRestore(String url, ObjectStore opened) {
    var store = new DistantStore(opened);
    archive = new Archive(store);
    reader = new ArchiveReader(archive, store::prefetch);
    var latest = archive.latest();
    if (!latest.hasManifest()) {
      throw new IllegalArgumentException(
          "There is no archive at " + url + ", or it has no recovery point.");
    }
    goal = archive.restorable(latest);
    lostLastCut =
        goal.getNumber() < latest.getNumber() - (latest.getEnd() == ArchiveCut.End.NONE ? 0 : 1);
    if (lostLastCut) {
      Output.tell(
          "The archive's last recovery point is damaged. The last sound one is at %s.", point());
    }
  }

  static boolean isUrl(String source) {
    return source.startsWith("file:") || source.startsWith("s3:");
  }

  @Override
  public Manifest manifest() {
    return goal.getManifest();
  }

  /** The position and the time of its goal. */
  String point() {
    return pointOf(goal);
  }

  private String oldestPoint() {
    return pointOf(archive.cut(goal.getOldest()));
  }

  private static String pointOf(ArchiveCut cut) {
    var position = SerialOrder.text(Archive.positionOf(cut));
    return position + " (" + Instant.ofEpochMilli(cut.getWallMillis()) + ")";
  }

  /** Goes back to the last cut that is not after a position or a time. */
  public void goBackTo(String point) {
    var found = archive.lastThat(goal, isNotAfter(point));
    if (found == null) {
      throw new IllegalArgumentException("The archive goes back only to " + oldestPoint() + ".");
    }
    goal = found;
    chosen = true;
  }

  private static Predicate<ArchiveCut> isNotAfter(String point) {
    try {
      if (point.contains(":")) {
        long millis = OffsetDateTime.parse(point).toInstant().toEpochMilli();
        return cut -> cut.getWallMillis() <= millis;
      }
      var position = SerialOrder.parse(point);
      return cut -> !SerialOrder.isBefore(position, Archive.positionOf(cut));
    } catch (DateTimeParseException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'" + point + "' is neither a position nor a time such as 2027-01-08T14:30:00Z.", e);
    }
  }

  /** The prepares that the archive's cluster made after the goal, and has not ended. */
  LaterPrepares laterPrepares() {
    return LaterPrepares.after(goal, reader);
  }

  /** Moves the goal on, if there are later cuts. Returns false if there never will be. */
  public boolean advance() {
    boolean lists = !archive.has(goal) || ++searchesInVain % SEARCHES_FOR_A_LISTING == 0;
    var latest = lists ? archive.latest() : archive.latestFrom(goal, CUTS_AT_ONCE);
    searchesInVain = latest.getNumber() > goal.getNumber() ? 0 : searchesInVain;
    if (archive.owner() == null) {
      throw new ObjectStore.Unavailable("The archive has been deleted, or is not mounted.", null);
    }
    goal = archive.restorable(latest);
    return latest.getEnd() == ArchiveCut.End.NONE;
  }

  /** Refuses a promotion of this standby that would lose commits, or could not be finished. */
  void requirePromotable(Client client, String heir) {
    var bookmarks = bookmarks(client, /* closes= */ false);
    var latest = archive.latest();
    Promotion.requireOpenTo(heir, latest);
    goal = archive.restorable(latest);
    requireNoneAhead(bookmarks, latest);
    if (latest.getEnd() == ArchiveCut.End.NONE) {
      bookmarks.forEach(ArchiveRestore::requireOpen);
    }
  }

  /** Refuses an archive that cannot prove that a promotion would lose nothing. */
  void requireLossless(Promotion.Word word) {
    var _ = Promotion.foresee(archive, System.currentTimeMillis(), word);
  }

  void beginFence(String heir, Promotion.Word word) {
    goal = Promotion.begin(archive, heir, System.currentTimeMillis(), word).last();
  }

  /** Ends the archive for the cluster that writes it, and moves the goal to its last cut. */
  Promotion fenceFor(String heir, Promotion.Word word) {
    var promotion = Promotion.fence(archive, heir, System.currentTimeMillis(), word);
    goal = promotion.last();
    return promotion;
  }

  /**
   * Reads all that any cut needs, and returns the oldest point that is still kept.
   *
   * @throws ObjectStore.Damaged if one of them could not be restored
   */
  public String verify() {
    int shards = manifest().getShards();
    try {
      onShards(shards, shard -> reader.verify(shard, goal));
    } catch (ObjectStore.Damaged e) {
      onShards(shards, shard -> reader.verifyOnly(shard, goal));
      throw new ObjectStore.Damaged(
          "%s Its latest recovery point, at %s, does not need that, and can be restored."
              .formatted(e.getMessage(), point()));
    }
    if (lostLastCut) {
      throw new ObjectStore.Damaged(
          "The archive is damaged, and can be restored only up to " + point() + ".");
    }

    return pointOf(archive.cut(archive.latest().getOldest()));
  }

  /** Unlike a file, an archive may have moved on since the cluster was founded for it. */
  @Override
  String name() {
    return manifest().getOrigin().getCluster() + "@";
  }

  @Override
  public String bootstrap(Client client, List<String> peers, int replicas) {
    var cluster = client.cluster();
    return cluster.path("origin").asText().startsWith(name())
        ? cluster.path("id").asText()
        : super.bootstrap(client, peers, replicas);
  }

  /** Brings a standby up to the goal. */
  public void follow(Client client, LongConsumer progress) throws IOException {
    feed(client, null, progress);
  }

  @Override
  public void load(Client client, boolean lastState, LongConsumer progress) throws IOException {
    var bookmarks = bookmarks(client, /* closes= */ true);
    if (!chosen) {
      var latest = archive.latest();
      requireNoneAhead(bookmarks, latest);
      if (bookmarks.stream().anyMatch(Bookmark::hasPosition)) {
        goal = archive.restorable(latest); // No command that follows has got beyond it.
      }
    }
    feed(client, Piece.newBuilder().setLastState(lastState).build(), progress);
  }

  void loadForPromotion(Client client) throws IOException {
    feed(client, Promotion.CLOSING, _ -> {});
  }

  /** With {@code closes}, it also stops the commands that keep this cluster following. */
  private Collection<Bookmark> bookmarks(Client client, boolean closes) {
    var bookmarks = new ConcurrentLinkedQueue<Bookmark>();
    var steps = new Steps(client);
    onShards(
        client.cluster().path("shards").size(),
        shard -> {
          var probe = Steps.on(shard).setLoad(reader.feed(shard).probe()).setCloses(closes);
          bookmarks.add(steps.take(probe).getProgress().getBookmark());
        });
    return bookmarks;
  }

  /** Read the cut after the bookmarks, since another command may be following this very archive. */
  private static void requireNoneAhead(Collection<Bookmark> bookmarks, ArchiveCut latest) {
    for (var at : bookmarks) {
      if (at.hasPosition() && SerialOrder.isBefore(Archive.positionOf(latest), at.getPosition())) {
        throw new IllegalArgumentException(
            ("That standby has loaded commits up to %s, and this archive ends before that, at %s. Nothing was changed."
                    + " Name the archive that it follows, or give up those commits with 'fermata restore --at'.")
                .formatted(SerialOrder.text(at.getPosition()), pointOf(latest)));
      }
    }
  }

  private void feed(Client client, @Nullable Piece closing, LongConsumer meter) throws IOException {
    var cluster = client.cluster();
    requireFormat(cluster);
    var steps = new Steps(client);
    int shards = cluster.path("shards").size();
    if (shards > manifest().getShards()) {
      throw new IllegalArgumentException("That point has fewer shards. Restore it on blank nodes.");
    } else if (shards < manifest().getShards()) {
      steps.take(BackupRequest.newBuilder().setGrow(manifest().getShards()));
    }
    onShards(
        manifest().getShards(),
        shard -> {
          var feed = reader.feed(shard);
          for (var piece = feed.probe(); piece != null; ) {
            var step = Steps.on(shard).setLoad(piece).setCloses(closing != null);
            var progress = steps.take(step).getProgress();
            meter.accept(piece.getSerializedSize());
            requireOpenOrAtGoal(progress.getBookmark(), closing != null);
            piece = feed.next(progress, goal, closing);
          }
        });
  }

  private void requireOpenOrAtGoal(Bookmark at, boolean closes) {
    if (closes && !at.getPosition().equals(Archive.positionOf(goal))) {
      requireOpen(at);
    }
  }

  private static void requireOpen(Bookmark at) {
    if (PieceFeed.isClosed(at)) {
      throw new IllegalStateException(
          "An earlier restore of this cluster got as far as its last step. Finish it with 'fermata restore --at %s'."
              .formatted(SerialOrder.text(at.getPosition())));
    }
  }

  private static void onShards(int shards, IntConsumer work) {
    var threads = Executors.newFixedThreadPool(Steps.SHARDS_AT_ONCE, Thread.ofVirtual().factory());
    try (threads) {
      Steps.await(
          CompletableFuture.allOf(
              IntStream.range(0, shards)
                  .mapToObj(shard -> CompletableFuture.runAsync(() -> work.accept(shard), threads))
                  .toArray(CompletableFuture[]::new)));
    }
  }
}
