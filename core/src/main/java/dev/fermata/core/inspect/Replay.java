package dev.fermata.core.inspect;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Export;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.WorkflowSummary;
import dev.fermata.core.workflow.trial.TracedReplay;
import dev.fermata.core.workflow.trial.TracedReplay.Request;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An exported workflow, run again with no cluster and no outside calls.
 *
 * @param difference how this run departs from the recorded one; empty if it does not
 */
public record Replay(TracedReplay run, Optional<String> difference) {

  /**
   * The abort reasons that the system imposes, and that a replay of the program cannot reproduce.
   */
  private static final Set<String> IMPOSED =
      Set.of(
          "cancelled",
          "deadlock",
          "forbidden",
          "reserved",
          "halted",
          "overflow",
          "too-large",
          "too-costly",
          "snapshot-too-old",
          "internal-error");

  /** Replays with the program that the workflow was started with. */
  public static Replay of(Export export, int maxEntries) {
    var run = TracedReplay.of(load(export.getJar()), export.getHistory(), maxEntries);
    return new Replay(run, fromJournal(export, run).or(() -> fromOutcome(export, run)));
  }

  /**
   * Replays with another JAR. The old code is run too, since a journal does not hold what was put.
   */
  public static Replay of(Export export, ByteString jar, int maxEntries) {
    var old = of(export, 0).run();
    var run = TracedReplay.ofAnother(load(jar), export.getHistory(), maxEntries);
    return new Replay(run, fromJournal(export, run).or(() -> between(old, run)));
  }

  /** Throws an {@link IllegalArgumentException} if these are not the bytes of an export. */
  public static Export parse(byte[] bytes) {
    var wrong = "That is not an exported journal. 'fermata replay ID --save FILE' makes one.";
    try {
      var export = Export.parseFrom(bytes);
      if (!export.getHistory().hasStart()) {
        throw new IllegalArgumentException(wrong);
      }
      return export;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(wrong, e);
    }
  }

  private static Optional<String> fromJournal(Export export, TracedReplay run) {
    long events = export.getHistory().getUntil();
    if (run.hasDiverged()) {
      return Optional.of(Objects.requireNonNull(run.ending()).getDetail());
    }
    if (run.position() < events) {
      return Optional.of(
          "After %d of the journal's %d events, it %s."
              .formatted(run.position(), events, fate(run.ending())));
    }
    return Optional.empty();
  }

  private static Optional<String> fromOutcome(Export export, TracedReplay run) {
    var recorded = export.getStatus().getEnding();
    boolean byProgram =
        export.getStatus().hasEnding()
            && (recorded.getCause() == Ending.Cause.INTENDED
                || !IMPOSED.contains(recorded.getReason()));
    return byProgram ? differ(recorded, run.ending()) : Optional.empty();
  }

  private static Optional<String> between(TracedReplay old, TracedReplay run) {
    return differ(old.ending(), run.ending())
        .or(() -> onlyIn(run, old).map("It stages %s, which it did not before."::formatted))
        .or(() -> onlyIn(old, run).map("It no longer stages %s."::formatted))
        .or(
            () ->
                surplus(run.stagedActions(), old.stagedActions())
                    .map("It stages %s for after its commit, which it did not before."::formatted))
        .or(
            () ->
                surplus(old.stagedActions(), run.stagedActions())
                    .map("It no longer stages %s for after its commit."::formatted))
        .or(
            () ->
                surplus(run.waits(), old.waits())
                    .map("It waits for %s, which it did not before."::formatted))
        .or(() -> surplus(old.waits(), run.waits()).map("It no longer waits for %s."::formatted))
        .or(
            () ->
                surplus(run.failures(), old.failures())
                    .map("A branch that is not joined yet fails with %s."::formatted));
  }

  /** Describes the first request that the others have less often. */
  private static Optional<String> surplus(List<Request> requests, List<Request> others) {
    var left = new HashMap<List<?>, Integer>();
    others.forEach(other -> left.merge(other.identity(), 1, Integer::sum));
    for (var request : requests) {
      if (left.merge(request.identity(), -1, Integer::sum) < 0) {
        return Optional.of(request.text());
      }
    }
    return Optional.empty();
  }

  private static Optional<String> onlyIn(TracedReplay one, TracedReplay other) {
    var theirs = new LinkedHashSet<>(other.staged());
    return one.staged().stream()
        .filter(delta -> !theirs.contains(delta))
        .findFirst()
        .map(delta -> WorkflowSummary.Effect.of(delta, Namespace.DEFAULT).toString());
  }

  private static Optional<String> differ(@Nullable Ending before, @Nullable Ending now) {
    return summaryOf(before).equals(summaryOf(now))
        ? Optional.empty()
        : Optional.of("The recorded run %s, but this one %s.".formatted(fate(before), fate(now)));
  }

  /** Describes an ending without its detail, which names source lines that may have moved. */
  private static String summaryOf(@Nullable Ending ending) {
    return fate(ending == null ? null : ending.toBuilder().clearDetail().build());
  }

  /** How a run ended, as a phrase such as "returns 3". */
  public static String fate(@Nullable Ending ending) {
    if (ending == null) {
      return "waits";
    }
    if (ending.getCommitted()) {
      return "returns "
          + (ending.getResult().isEmpty() ? "null" : ending.getResult().toStringUtf8());
    }
    var detail = ending.getDetail().lines().findFirst().map(line -> " (" + line + ")");
    return "aborts as '" + ending.getReason() + "'" + detail.orElse("");
  }

  private static Program load(ByteString jar) {
    try {
      return jar.isEmpty() ? Program.TRANSACTIONS : Program.loadForDebugging(jar);
    } catch (Program.Refused refused) {
      throw new IllegalArgumentException(
          "The program is refused:\n" + refused.getMessage(), refused);
    }
  }
}
