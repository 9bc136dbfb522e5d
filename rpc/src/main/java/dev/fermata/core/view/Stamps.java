package dev.fermata.core.view;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.RecordedStamps;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.ViewOrBuilder;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Fencing tokens for operators' requests. A request's <i>stamp</i> is a position that was taken
 * before its first try, and all its tries carry it. Whatever it changes records the stamp in the
 * same commit, and refuses lower ones from then on. So a try that has waited somewhere, for however
 * long, cannot undo a request that began later.
 *
 * <p>A request that brings no stamp gets one from the node, and is <i>undated</i>: a proxy may have
 * held it for any time. So it may only be the first to change a thing, since it then undoes
 * nothing.
 *
 * <p>This class keeps the stamps of what is in the view. A workflow's is in its record, and a
 * trigger's in a tuple.
 */
public final class Stamps {
  /** For a request that is not fenced, since it is made inside the process. */
  public static final Stamp NONE = Stamp.getDefaultInstance();

  /** Beyond this, a namespace's oldest becomes its floor, which stands for all that have none. */
  private static final int MAX_OF_A_NAMESPACE = 256;

  private static final Comparator<Map.Entry<String, Position>> OLDEST_FIRST =
      Map.Entry.<String, Position>comparingByValue(SerialOrder::compare)
          .thenComparing(Map.Entry.comparingByKey());

  private Stamps() {}

  public static <T> Outcome<T> overtaken() {
    return new Outcome.Refused<>(
        Outcome.Why.OVERTAKEN,
        "Another request has already changed the same thing, and this one has an older stamp or"
            + " none, so it could undo that change. An earlier try of it may have taken effect."
            + " Check the current state. To make the change now, get a stamp from POST /v1/stamps,"
            + " and send the request with ?stamp=STAMP.");
  }

  public static Stamp at(Position position) {
    return Stamp.newBuilder().setPosition(position).build();
  }

  /**
   * Whether a request may have begun before the one that last changed the same thing.
   *
   * @param last the stamp that was recorded then, or the default instance if there was no change
   */
  public static boolean mayPrecede(Stamp stamp, Position last) {
    return stamp.getUndated()
        ? !last.equals(Position.getDefaultInstance()) && !last.equals(stamp.getPosition())
        : SerialOrder.isBefore(stamp.getPosition(), last);
  }

  public static ControlRequest.Builder on(ControlRequest.Builder request, Stamp stamp) {
    return stamp.equals(NONE)
        ? request
        : request.setStamp(stamp.getPosition()).setUndated(stamp.getUndated());
  }

  /** Whether a workflow type was deployed by a request that began after this stamp. */
  public static boolean isDeployedAfter(View view, String type, Stamp stamp) {
    return !stamp.equals(NONE)
        && SerialOrder.isBefore(stamp.getPosition(), last(view, "type " + type));
  }

  /** The stamps that a backup must keep, since a client may repeat a request after a restore. */
  public static RecordedStamps recordedIn(View view) {
    var recorded =
        RecordedStamps.newBuilder()
            .putAllStamps(view.getStampsMap())
            .putAllStampFloors(view.getStampFloorsMap());
    if (view.hasStampFloor()) {
      recorded.setStampFloor(view.getStampFloor());
    }
    return recorded.build();
  }

  /**
   * Stands for the stamps that an earlier release has left out of a backup. Anything may have been
   * changed up to the backup's position, and a revocation leaves no trace.
   */
  public static RecordedStamps unknownUpTo(Position backup) {
    return RecordedStamps.newBuilder().setStampFloor(backup).build();
  }

  /** Adds a backup's stamps to those that the new cluster has recorded during its restore. */
  public static void inherit(View.Builder view, RecordedStamps backup) {
    backup
        .getStampsMap()
        .forEach(
            (subject, it) -> view.putStamps(subject, SerialOrder.later(last(view, subject), it)));
    backup
        .getStampFloorsMap()
        .forEach(
            (owner, it) -> view.putStampFloors(owner, SerialOrder.later(floorOf(view, owner), it)));
    if (backup.hasStampFloor()) {
      view.setStampFloor(SerialOrder.later(view.getStampFloor(), backup.getStampFloor()));
    }
  }

  public static boolean isOvertaken(ViewOrBuilder view, ControlRequest request) {
    var stamp = at(request.getStamp()).toBuilder().setUndated(request.getUndated()).build();
    return subjectsOf(request).stream().anyMatch(subject -> mayPrecede(stamp, last(view, subject)));
  }

  public static boolean isRepeat(ViewOrBuilder view, ControlRequest request) {
    return subjectsOf(request).stream()
        .anyMatch(subject -> request.getStamp().equals(last(view, subject)));
  }

  public static void record(View.Builder view, ControlRequest request) {
    subjectsOf(request).forEach(subject -> view.putStamps(subject, request.getStamp()));
    subjectsOf(request).stream()
        .map(Stamps::ownerOf)
        .distinct()
        .forEach(it -> dropOldest(view, it));
  }

  private static void dropOldest(View.Builder view, String owner) {
    var excess =
        Map.copyOf(view.getStampsMap()).entrySet().stream()
            .filter(it -> ownerOf(it.getKey()).equals(owner))
            .sorted(OLDEST_FIRST.reversed())
            .skip(MAX_OF_A_NAMESPACE);
    excess.forEach(
        it -> {
          view.putStampFloors(owner, SerialOrder.later(floorOf(view, owner), it.getValue()));
          view.removeStamps(it.getKey());
        });
  }

  private static Position last(ViewOrBuilder view, String subject) {
    return view.getStampsOrDefault(subject, floorOf(view, ownerOf(subject)));
  }

  private static Position floorOf(ViewOrBuilder view, String owner) {
    return view.getStampFloorsOrDefault(owner, view.getStampFloor());
  }

  /** The name of the namespace whose stored name ends the subject. Others are the cluster's own. */
  private static String ownerOf(String subject) {
    var words = subject.split(" ", 4);
    var owner =
        switch (words[0]) {
          case "type", "service" -> Namespace.of(words[1]);
          case "grant" -> Namespace.of(words[3]);
          default -> Namespace.INTERNAL;
        };
    return owner.name();
  }

  private static List<String> subjectsOf(ControlRequest request) {
    if (!request.hasStamp()) {
      return List.of();
    }
    if (request.hasDrain()) {
      return List.of("drain " + request.getDrain().getNode());
    }
    if (request.hasReshard() || request.hasAutoSplit()) {
      return List.of("shards");
    }
    if (request.hasArchive()) {
      return List.of("archive");
    }
    if (request.hasWriteMode()) {
      return List.of("write mode");
    }
    if (request.hasGrant()) {
      var change = request.getGrant();
      return Stream.of(Right.values())
          .filter(right -> (change.getRights() & right.bit()) != 0)
          .map(right -> "grant " + right + " " + change.getKey())
          .toList();
    }
    if (request.hasPreferZones()) {
      return List.of("preferred zones");
    }
    var deploy = request.getDeploy();
    var services =
        Stream.of(
                deploy.getServicesMap(), deploy.getServiceLimitsMap(), deploy.getServiceRatesMap())
            .flatMap(settings -> settings.keySet().stream());
    return Stream.concat(
            deploy.getTypesList().stream().map("type "::concat), services.map("service "::concat))
        .toList();
  }
}
