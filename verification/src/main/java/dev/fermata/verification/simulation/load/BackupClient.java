package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Seal;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a backup and loads it, by the steps of {@code fermata backup} and {@code restore}. */
public final class BackupClient {
  private static final long RETRY_MILLIS = 500;

  private final SimulatedCluster fleet;
  private final Clients clients;
  private @Nullable Attempt whole;

  public BackupClient(SimulatedCluster fleet, Clients clients) {
    this.fleet = fleet;
    this.clients = clients;
  }

  /** Begins after a while, and starts again until one backup is whole. */
  public void backUpAfter(long millis) {
    clients.later("a backup", millis, () -> new Attempt().begin());
  }

  public Manifest manifest() {
    return Objects.requireNonNull(whole).manifest;
  }

  /** The commands that lead from the shards' images to the backup's position. */
  public List<ByteString> tails() {
    return Objects.requireNonNull(whole).pieces.stream()
        .flatMap(List::stream)
        .flatMap(piece -> piece.getCommandsList().stream())
        .toList();
  }

  /** When the backup's position was asked for. The backup has all that was confirmed by then. */
  public long positionAskedAt() {
    return Objects.requireNonNull(whole).positionAskedAt;
  }

  /** Loads the backup into a cluster that was founded for it, and lets that serve. */
  public void restoreThrough(Clients target) {
    var backup = Objects.requireNonNull(whole);
    var random = SeededRandom.of(fleet.world);
    backup.onEveryShard(
        (shard, done) -> load(target, SmallPieces.cut(backup.pieces.get(shard), random), 0, done),
        () -> demand(target, BackupRequest.newBuilder().setFinish(backup.manifest), () -> {}));
  }

  private void load(Clients target, List<Piece> pieces, int next, Runnable done) {
    if (next == pieces.size()) {
      done.run();
    } else {
      var piece = pieces.get(next);
      demand(
          target, on(piece.getShard()).setLoad(piece), () -> load(target, pieces, next + 1, done));
    }
  }

  private static void demand(Clients target, BackupRequest.Builder step, Runnable done) {
    var request = step.build();
    target.<BackupResponse>expectSuccess(
        "a step of the restore",
        (lane, then) -> lane.admin().backup(request, then),
        _ -> done.run());
  }

  private static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  private final class Attempt {
    private final long number = fleet.world.micros();
    private final Map<Integer, BackupResponse> images = new TreeMap<>();
    private final List<List<Piece>> pieces = new ArrayList<>();
    private Manifest manifest = Manifest.getDefaultInstance();
    private long positionAskedAt;

    private int shards;
    private boolean failed;

    void begin() {
      describe(
          first -> {
            shards = first.getShards();
            open();
          });
    }

    private void onEveryShard(BiConsumer<Integer, Runnable> work, Runnable then) {
      int[] left = {shards};
      for (int shard = 0; shard < shards; shard++) {
        work.accept(
            shard,
            () -> {
              if (--left[0] == 0) {
                then.run();
              }
            });
      }
    }

    private void open() {
      onEveryShard(
          (shard, done) -> {
            pieces.add(new ArrayList<>());
            take(
                on(shard).setOpen(number),
                opened -> {
                  images.put(shard, opened);
                  done.run();
                });
          },
          () -> {
            positionAskedAt = fleet.world.micros();
            describe(this::seal);
          });
    }

    private void describe(Consumer<Manifest> then) {
      take(BackupRequest.newBuilder().setDescribe(true), it -> then.accept(it.getManifest()));
    }

    private void seal(Manifest described) {
      if (described.getShards() != shards) {
        startAgain();
        return;
      }
      manifest = described;
      var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
      onEveryShard(
          (shard, done) -> take(on(shard).setSeal(seal.setImage(imageOf(shard))), _ -> done.run()),
          () -> describe(this::fetchUnlessDeployed));
    }

    private void fetchUnlessDeployed(Manifest later) {

      if (later.getDeployedIn() == manifest.getDeployedIn()) {
        onEveryShard(this::fetch, this::finish);
      } else {
        startAgain();
      }
    }

    private void fetch(int shard, Runnable done) {
      var fetched = pieces.get(shard);
      take(
          atImage(shard)
              .setFetch(Fetch.newBuilder().setImage(imageOf(shard)).setNumber(fetched.size())),
          response -> {
            fetched.add(response.getPiece());
            if (response.getPiece().getLast()) {
              done.run();
            } else {
              fetch(shard, done);
            }
          });
    }

    private void finish() {
      whole = this;
      fleet.world.reach(CoveragePoint.BACKUP);
      if (shards > fleet.shape.shards()) {
        fleet.world.reach(CoveragePoint.RESHARDED_BACKUP);
      }
      close();
    }

    private void startAgain() {
      failed = true;
      close();
      backUpAfter(RETRY_MILLIS);
    }

    private void close() {
      images.keySet().forEach(shard -> take(atImage(shard).setClose(imageOf(shard)), _ -> {}));
    }

    private BackupRequest.Builder atImage(int shard) {
      return on(shard).setNode(Objects.requireNonNull(images.get(shard)).getNode());
    }

    private long imageOf(int shard) {
      return Objects.requireNonNull(images.get(shard)).getImage();
    }

    private void take(BackupRequest.Builder step, Consumer<BackupResponse> then) {
      var request = step.build();
      clients.<BackupResponse>retryUntilKnown(
          "a step of the backup",
          (lane, answered) -> lane.admin().backup(request, answered),
          outcome -> {
            if (failed || request.hasClose()) {
              return;
            }
            switch (outcome) {
              case Outcome.Done<BackupResponse>(var response) -> then.accept(response);
              case Outcome.Refused<BackupResponse>(var why, _) when why == Outcome.Why.CONFLICT ->
                  startAgain();
              default -> fleet.world.fail(Check.HONEST_ANSWERS, "a backup met " + outcome);
            }
          });
    }
  }
}
