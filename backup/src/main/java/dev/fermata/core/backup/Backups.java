package dev.fermata.core.backup;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.RecordedStamps;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Restored;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.Stamps;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Routes one step of a backup or a restore to the group that must serve it. Any node can do that.
 */
public final class Backups {
  public static final String RESTORING =
      "This cluster is being restored, and serves nobody until 'fermata restore' has finished.";

  private static final String ALREADY_RESTORED =
      "This cluster's restore had already finished, and it has served since. Nothing was loaded or"
          + " changed. To go back to the backup, restore it on blank nodes.";

  private final Router router;
  private final Sequencer positions;
  private final Consumer<Outcome<BackupResponse>> then;
  private final Consumer<Runnable> atEnd;

  private Backups(
      Router router,
      Sequencer positions,
      Consumer<Outcome<BackupResponse>> then,
      Consumer<Runnable> atEnd) {
    this.router = router;
    this.positions = positions;
    this.then = then;
    this.atEnd = atEnd;
  }

  /**
   * Routes one step. For each request that it sends, it passes {@code atEnd} a task that cancels
   * the request.
   */
  public static void relay(
      Router router,
      Sequencer positions,
      BackupRequest step,
      Consumer<Outcome<BackupResponse>> then,
      Consumer<Runnable> atEnd) {
    new Backups(router, positions, then, atEnd).dispatch(step);
  }

  /**
   * Formats a backup's name as CLUSTER@POSITION, followed by +INITIAL_SHARDS if the cluster was
   * resharded.
   */
  public static String text(Origin origin) {
    var map = origin.getInitialShards() == 0 ? "" : "+" + origin.getInitialShards();
    return origin.getCluster() + "@" + SerialOrder.text(origin.getPosition()) + map;
  }

  public static Origin parse(String text) {
    int at = text.indexOf('@');
    if (at < 1) {
      throw new IllegalArgumentException("An origin is of the form CLUSTER@POSITION.");
    }
    var rest = text.substring(at + 1).split("\\+", 2);
    return Origin.newBuilder()
        .setCluster(text.substring(0, at))
        .setPosition(SerialOrder.parse(rest[0]))
        .setInitialShards(rest.length == 1 ? 0 : Math.max(0, Integer.parseInt(rest[1])))
        .build();
  }

  /** Converts a shard's response into the outcome for the client. */
  public static Outcome<BackupResponse> outcomeOf(BackupRequest step, BackupResponse answer) {
    return answer.hasRefusal()
        ? new Outcome.Refused<>(
            Why.CONFLICT, "Shard %d: %s.".formatted(step.getShard(), answer.getRefusal()))
        : new Outcome.Done<>(answer);
  }

  public static BackupResponse refusal(String why) {
    return BackupResponse.newBuilder().setRefusal(why).build();
  }

  private void dispatch(BackupRequest step) {
    var view = router.view();
    if (step.hasFinish()) {
      onceAllAreLoaded(() -> finish(step.getFinish()));
    } else if (step.hasLoad()
        && (step.getLoad().getNumber() <= 0 || step.getShard() >= Groups.shardCount(view))) {
      // This node may not have heard that an earlier restore has finished, or has added a shard.
      await(ControlRequests.refresh(router, () -> load(step)));
    } else if (step.hasLoad()) {
      load(step);
    } else if (step.hasGrow()) {
      askControl(ControlRequest.newBuilder().setRestoredShards(step.getGrow()));
    } else if (view.getRestoring()) {
      refuse(Why.CONFLICT, RESTORING);
    } else if (step.hasDescribe()) {
      describe();
    } else if (step.hasOpen() || step.getShard() >= Groups.shardCount(view)) {
      // This node may not have heard of a resharding yet.
      await(ControlRequests.refresh(router, () -> askShard(step)));
    } else {
      askShard(step);
    }
  }

  /**
   * Builds the manifest and takes the backup's position. The view is refreshed first, so every
   * program that it names was stored on the shards before that position.
   */
  private void describe() {
    await(
        ControlRequests.refresh(
            router,
            () -> {
              var manifest = manifest(router.view());
              positions.next(position -> describe(manifest, position));
            }));
  }

  /** All that a backup takes from the view. */
  public static Manifest.Builder manifest(View view) {
    var manifest = Manifest.newBuilder();
    if (view.hasAutoSplit()) {
      manifest.setAutoSplit(view.getAutoSplit());
    }
    if (view.getCounterOffset() != 0) {
      manifest.setOffset(RestoredPositions.offset(view));
    }
    return manifest
        .setOrigin(
            Origin.newBuilder()
                .setCluster(view.getCluster())
                .setInitialShards(view.getInitialShards()))
        .addAllAncestors(RestoredPositions.ancestorsOf(view))
        .setShards(Groups.shardCount(view))
        .setReplicas(view.getReplicasPerShard())
        .setFormat(view.getRequiredFormat())
        .setDeployedIn(view.getDeployedIn())
        .putAllTypes(view.getTypesMap())
        .putAllRamps(view.getRampsMap())
        .putAllGrants(view.getGrantsMap())
        .putAllServices(view.getServicesMap())
        .putAllServiceLimits(view.getServiceLimitsMap())
        .putAllServiceRates(view.getServiceRatesMap())
        .putAllServiceUsers(view.getServiceUsersMap())
        .setStamps(Stamps.recordedIn(view));
  }

  private void describe(Manifest.Builder manifest, Position position) {
    manifest.getOriginBuilder().setPosition(position);
    done(BackupResponse.newBuilder().setManifest(manifest).build());
  }

  private void load(BackupRequest step) {
    if (router.view().hasOrigin() && !router.view().getRestoring()) {
      refuse(Why.CONFLICT, ALREADY_RESTORED);
    } else {
      askShard(step);
    }
  }

  /** Asks every shard whether it has its last piece, and refuses the step if one does not. */
  private void onceAllAreLoaded(Runnable next) {
    if (!router.view().getRestoring()) {
      next.run();
      return;
    }
    int shards = Groups.shardCount(router.view());
    var answers = new TreeMap<Integer, BackupResponse>();
    var probe = BackupRequest.newBuilder().setLoad(RestoreLeader.AFTER_THE_LAST);
    for (int shard = 0; shard < shards; shard++) {
      int asked = shard;
      await(
          router.ask(
              Groups.ofShard(shard),
              Request.newBuilder().setBackup(probe.setShard(shard)).build(),
              response -> {
                answers.put(asked, response.getBackup());
                if (answers.size() == shards) {
                  unlessRefused(answers, next);
                }
              }));
    }
  }

  private void unlessRefused(Map<Integer, BackupResponse> answers, Runnable next) {
    var refused =
        answers.entrySet().stream()
            .filter(it -> it.getValue().hasRefusal())
            .map(Map.Entry::getKey)
            .toList();
    if (refused.isEmpty()
        && answers.values().stream()
                .map(it -> it.getProgress().getBookmark().getPosition())
                .distinct()
                .count()
            > 1) {
      refuse(
          Why.CONFLICT,
          "Two restores have led the shards to different points. Begin again, with blank nodes.");
      return;
    }
    if (refused.isEmpty()) {
      next.run();
      return;
    }
    // A shard also refuses once it serves, which an earlier try of this step may have caused.
    var why = "The shards %s are not loaded. Run the restore again.".formatted(refused);
    await(
        ControlRequests.refresh(
            router,
            () -> {
              if (router.view().getRestoring()) {
                refuse(Why.CONFLICT, why);
              } else {
                next.run();
              }
            }));
  }

  private void finish(Manifest manifest) {
    var restored =
        Restored.newBuilder()
            .addAllAncestors(manifest.getAncestorsList())
            .putAllTypes(manifest.getTypesMap())
            .putAllRamps(manifest.getRampsMap())
            .putAllGrants(manifest.getGrantsMap())
            .setStamps(stampsOf(manifest))
            .putAllServices(manifest.getServicesMap())
            .putAllServiceLimits(manifest.getServiceLimitsMap())
            .putAllServiceRates(manifest.getServiceRatesMap())
            .putAllServiceUsers(manifest.getServiceUsersMap());
    if (manifest.hasAutoSplit()) {
      restored.setAutoSplit(manifest.getAutoSplit());
    }
    if (manifest.hasOffset()) {
      restored.setBackupOffset(manifest.getOffset());
    }
    if (manifest.getOrigin().hasPosition()) {
      restored.setPosition(manifest.getOrigin().getPosition());
    }
    askControl(ControlRequest.newBuilder().setRestored(restored));
  }

  private RecordedStamps stampsOf(Manifest manifest) {
    var origin =
        manifest.getOrigin().hasPosition() ? manifest.getOrigin() : router.view().getOrigin();
    return manifest.hasStamps() ? manifest.getStamps() : Stamps.unknownUpTo(origin.getPosition());
  }

  private void askControl(ControlRequest.Builder request) {
    await(
        ControlRequests.control(
            router,
            request,
            response -> {
              if (response.hasRefusal()) {
                refuse(Why.CONFLICT, response.getRefusal());
              } else {
                done(BackupResponse.getDefaultInstance());
              }
            }));
  }

  private void askShard(BackupRequest step) {
    if (step.getShard() < 0 || step.getShard() >= Groups.shardCount(router.view())) {
      refuse(Why.INVALID, "There is no shard " + step.getShard() + ".");
      return;
    }
    // A shard gives no image once it has split beyond this view, since the backup would lack the
    // other half. A later split closes its leader, which abandons an image that is not sealed.
    var request = Request.newBuilder().setBackup(step);
    if (step.hasOpen()) {
      request.setShards(Groups.shardCount(router.view()));
    }
    await(
        router.ask(
            Groups.ofShard(step.getShard()),
            request.build(),
            response ->
                then.accept(
                    outcomeOf(
                        step,
                        response.getShards() > 0
                            ? refusal("it has just split. Take the backup again")
                            : response.getBackup()))));
  }

  private void await(PendingRequest pending) {
    atEnd.accept(pending::cancel);
  }

  private void done(BackupResponse response) {
    then.accept(new Outcome.Done<>(response));
  }

  private void refuse(Why why, String detail) {
    then.accept(new Outcome.Refused<>(why, detail));
  }
}
