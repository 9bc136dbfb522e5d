package dev.fermata.client;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Omittable;
import dev.fermata.client.json.JsonValues;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a workflow or a transaction stands.
 *
 * @param id the id that it was started with
 * @param state {@code running}, {@code committed} or {@code aborted}; the last two never change
 * @param position its place in the serial order; positions sort as text
 * @param result what it returned, once it has committed. {@link #result(Class)} gives it a type
 * @param reason why it aborted
 * @param detail more about an abort, for people
 * @param worker the node that ran it last
 * @param events the length of its journal
 * @param rewinds how often a conflict made it run again from an earlier match
 * @param resumes how often it was loaded from storage
 * @param mostReplayed the most journal events that one of those loads ran again
 * @param paused null unless it is paused
 * @param starving null unless it keeps being rewound
 * @param progress what it has published last, while it runs. {@link #progress(Class)} gives it a
 *     type
 * @param labels the values of each of its labels' names
 * @param afterCommit null once all its after-commit calls, confirms and releases are delivered
 * @param tookEffect whether this answers a pause, a resume or a retry that did what it asked. The
 *     workflow may have moved on since
 */
public record Status(
    String id,
    String state,
    @Nullable String position,
    JsonNode result,
    @Nullable String reason,
    @Nullable String detail,
    @Nullable String worker,
    @Omittable long events,
    @Omittable int rewinds,
    @Omittable int resumes,
    @Omittable int mostReplayed,
    @Nullable Paused paused,
    @Nullable Starving starving,
    @Nullable JsonNode progress,
    @Omittable Map<String, List<String>> labels,
    @Nullable AfterCommit afterCommit,
    @Omittable boolean tookEffect) {

  /** A status without labels has an empty map. */
  public Status {
    labels = Objects.requireNonNullElse(labels, Map.of());
  }

  /**
   * Why a running workflow is set aside until a person acts.
   *
   * @param reason a word for programs
   * @param detail a sentence for people
   * @param id names this one pause, for {@link Admin#accept} and {@link Admin#waive}
   */
  public record Paused(String reason, String detail, String id) {}

  /**
   * The calls that follow from its end, and have not been delivered.
   *
   * @param pending those that are being tried
   * @param failed those that wait for an operator
   */
  public record AfterCommit(int pending, int failed) {}

  /**
   * So many rewinds in a row have brought a running workflow no further, since this channel keeps
   * changing.
   */
  public record Starving(int rewinds, String channel, String key) {}

  /**
   * What it has published last, as that type or one with some of the same fields. Empty if it has
   * published nothing, or has ended.
   */
  public <T> Optional<T> progress(Class<T> type) {
    return Optional.ofNullable(progress)
        .filter(JsonNode::isObject)
        .map(json -> JsonValues.fromJson(json, type));
  }

  /** Whether it has not ended yet. A paused workflow is running. */
  public boolean running() {
    return state.equals("running");
  }

  /** Whether it has committed. This is the commit ack. */
  public boolean committed() {
    return state.equals("committed");
  }

  /** Whether it has ended and changed nothing. {@link #reason} says why. */
  public boolean aborted() {
    return state.equals("aborted");
  }

  /**
   * What the workflow returned, as the type that it declares or one with some of the same fields.
   * With {@code Void.class} it only checks that the workflow committed, and returns null.
   *
   * @throws WorkflowAbortedException if it aborted
   * @throws IllegalStateException if it is still running
   * @throws IllegalArgumentException if the result is null or does not fit the type
   */
  public <T> T result(Class<T> type) {
    return read(type);
  }

  /** The same for a generic type, as in {@code result(new TypeReference<List<Order>>() {})}. */
  public <T> T result(TypeReference<T> type) {
    return read(type.getType());
  }

  // Null is the only value of Void.
  @SuppressWarnings({"unchecked", "NullAway", "TypeParameterUnusedInFormals"})
  private <T> T read(Type type) {
    var json = committedResult();
    boolean unwanted = type.equals(Void.class) || type.equals(void.class);
    return unwanted ? null : (T) JsonValues.fromJson(json, type);
  }

  private JsonNode committedResult() {
    if (running()) {
      throw new IllegalStateException(id + " is still running, and has no result yet. Await it.");
    }
    if (!committed()) {
      throw new WorkflowAbortedException(this);
    }
    return result;
  }
}
