package dev.fermata.core.control;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.ViewOrBuilder;
import dev.fermata.core.tuple.SerialOrder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Fencing tokens for operators' requests. A request's <i>stamp</i> is a position that was taken
 * before its first try, and all its tries carry it. Whatever it changes records the stamp in the
 * same commit, and refuses lower ones from then on. So a try that has waited somewhere, for however
 * long, cannot undo a request that began later.
 *
 * <p>This class keeps the stamps of what is in the view. A workflow's is in its record, and a
 * trigger's in a tuple.
 */
public final class Stamps {
  /** For a request that is not fenced, as all are before {@link Formats#STAMPS} is on. */
  public static final Position NONE = Position.getDefaultInstance();

  /** Beyond this, the oldest becomes the floor, which stands for all that have none. */
  private static final int MAX_IN_VIEW = 256;

  private Stamps() {}

  public static <T> Outcome<T> overtaken() {
    return new Outcome.Refused<>(
        Outcome.Why.OVERTAKEN,
        "A request that began later has changed the same thing, so this one no longer counts. An"
            + " earlier try of it may have taken effect. Look, and make a new request if need be.");
  }

  public static ControlRequest.Builder on(ControlRequest.Builder request, Position stamp) {
    return stamp.equals(NONE) ? request : request.setStamp(stamp);
  }

  /** Whether a workflow type was deployed by a request that began after this stamp. */
  public static boolean isDeployedAfter(View view, String type, Position stamp) {
    return !stamp.equals(NONE) && SerialOrder.isBefore(stamp, last(view, "type " + type));
  }

  static boolean isOvertaken(ViewOrBuilder view, ControlRequest request) {
    return subjectsOf(request).stream()
        .anyMatch(subject -> SerialOrder.isBefore(request.getStamp(), last(view, subject)));
  }

  static boolean isRepeat(ViewOrBuilder view, ControlRequest request) {
    return subjectsOf(request).stream()
        .anyMatch(subject -> request.getStamp().equals(last(view, subject)));
  }

  static void record(View.Builder view, ControlRequest request) {
    subjectsOf(request).forEach(subject -> view.putStamps(subject, request.getStamp()));
    while (view.getStampsCount() > MAX_IN_VIEW) {
      var oldest =
          Collections.min(
              view.getStampsMap().entrySet(), Map.Entry.comparingByValue(SerialOrder::compare));
      view.setStampFloor(SerialOrder.later(view.getStampFloor(), oldest.getValue()));
      view.removeStamps(oldest.getKey());
    }
  }

  private static Position last(ViewOrBuilder view, String subject) {
    return view.getStampsOrDefault(subject, view.getStampFloor());
  }

  private static List<String> subjectsOf(ControlRequest request) {
    if (!request.hasStamp()) {
      return List.of();
    }
    if (request.hasDrain()) {
      return List.of("drain " + request.getDrain().getNode());
    }
    if (request.hasWriteMode()) {
      return List.of("write mode");
    }
    var deploy = request.getDeploy();
    var services =
        Stream.concat(
            deploy.getServicesMap().keySet().stream(),
            deploy.getServiceLimitsMap().keySet().stream());
    return Stream.concat(
            deploy.getTypesList().stream().map("type "::concat), services.map("service "::concat))
        .toList();
  }
}
