package dev.fermata.client;

import static dev.fermata.client.Requests.encode;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What must still be true of a workflow when a change reaches it. Otherwise it is left alone, as
 * the status that comes back shows.
 *
 * @param pausedAs the reason for which it must be paused, or null
 * @param labels those that it must have
 */
public record Condition(@Nullable String pausedAs, List<Label> labels) {
  /** Is true of every workflow. */
  public static final Condition NONE = new Condition(null, List.of());

  /** Copies the labels. */
  public Condition {
    labels = List.copyOf(labels);
  }

  /** The workflow must have this label. */
  public static Condition labelled(String name, String value) {
    return new Condition(null, List.of(new Label(name, value)));
  }

  /** Whether it is true of a workflow with this status. */
  public boolean isTrueOf(Status status) {
    var paused = status.paused();
    return (pausedAs == null || (paused != null && paused.reason().equals(pausedAs)))
        && labels.stream()
            .allMatch(
                it -> status.labels().getOrDefault(it.name(), List.of()).contains(it.value()));
  }

  /** The query of a request with this condition, and these other parameters. */
  String query(String... others) {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (pausedAs != null) {
      query.add("reason=" + encode(pausedAs));
    }
    labels.forEach(label -> query.add(label.asParameter()));
    Stream.of(others).forEach(query::add);
    return query.toString();
  }
}
