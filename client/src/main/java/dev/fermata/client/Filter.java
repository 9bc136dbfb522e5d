package dev.fermata.client;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which workflows to list. A null leaves none out.
 *
 * @param state {@code running}, {@code committed} or {@code aborted}
 * @param prefix how their ids begin. With one, they are listed by id and not newest first
 * @param paused whether to list only those that are paused
 * @param reason why they were aborted or are paused
 * @param program how the hash of a running workflow's program begins
 * @param since they were started at this time or later
 * @param until they were started before this time
 * @param labels they have all of these
 * @param order as {@code GET /v1/workflows} takes it, such as {@code label.due}; null for the usual
 */
public record Filter(
    @Nullable String state,
    @Nullable String type,
    @Nullable String prefix,
    boolean paused,
    @Nullable String reason,
    @Nullable String program,
    @Nullable Instant since,
    @Nullable Instant until,
    List<Label> labels,
    @Nullable String order) {

  /** Copies the labels. */
  public Filter {
    labels = List.copyOf(labels);
  }

  /** Lists in the usual order. */
  public Filter(
      @Nullable String state,
      @Nullable String type,
      @Nullable String prefix,
      boolean paused,
      @Nullable String reason,
      @Nullable String program,
      @Nullable Instant since,
      @Nullable Instant until,
      List<Label> labels) {
    this(state, type, prefix, paused, reason, program, since, until, labels, null);
  }

  /** Selects by state, type and prefix alone. */
  public Filter(@Nullable String state, @Nullable String type, @Nullable String prefix) {
    this(state, type, prefix, false, null, null, null, null, List.of());
  }

  /** Selects the workflows that have not ended. */
  public static Filter running() {
    return new Filter("running", null, null);
  }

  /** Keeps those that also have this label. They are then listed newest first. */
  public Filter withLabel(String name, String value) {
    var more = Stream.concat(labels.stream(), Stream.of(new Label(name, value))).toList();
    return new Filter(state, type, prefix, paused, reason, program, since, until, more, order);
  }

  /** Lists them by this label, the lowest value first, and those without it last. */
  public Filter ascending(String label) {
    return new Filter(
        state, type, prefix, paused, reason, program, since, until, labels, "label." + label);
  }

  /** Lists them by this label, the highest value first, and those without it last. */
  public Filter descending(String label) {
    return new Filter(
        state, type, prefix, paused, reason, program, since, until, labels, "-label." + label);
  }

  /** Leaves out the workflows that are not paused. */
  public Filter onlyPaused() {
    return new Filter(state, type, prefix, true, reason, program, since, until, labels, order);
  }

  /** Keeps those that were aborted or are paused for this reason. */
  public Filter withReason(@Nullable String reason) {
    return new Filter(state, type, prefix, paused, reason, program, since, until, labels, order);
  }

  /** Keeps the running workflows whose program has a hash that begins so. */
  public Filter withProgram(@Nullable String program) {
    return new Filter(state, type, prefix, paused, reason, program, since, until, labels, order);
  }

  /** Keeps those that were started at {@code since} or later, and before {@code until}. */
  public Filter startedBetween(@Nullable Instant since, @Nullable Instant until) {
    return new Filter(state, type, prefix, paused, reason, program, since, until, labels, order);
  }
}
