package dev.fermata.testkit;

import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.memory.SoloCluster;
import dev.fermata.triggers.Triggers;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * A schedule, a consumer or an expiry in a {@link TestCluster}. It acts while the test lets time
 * pass. Its counts are those that {@code fermata triggers} shows.
 */
public final class Trigger {
  private final String name;
  private final Triggers triggers;
  private final SoloCluster cluster;
  private final SkippedTime time;
  private final Function<String, Run> find;

  Trigger(
      String name,
      Namespace namespace,
      SoloCluster cluster,
      SkippedTime time,
      Function<String, Run> find) {
    this.name = name;
    this.triggers = cluster.lane().triggers().in(namespace);
    this.cluster = cluster;
    this.time = time;
    this.find = find;
  }

  void define(Json spec) {
    cluster.<Json>done(then -> triggers.define(name, spec, then));
  }

  /** It starts and removes nothing more. The workflows that it has started go on. */
  public void pause() {
    cluster.<Json>done(then -> triggers.setPaused(name, true, then));
  }

  /** Ends a pause. A schedule does not run the times that it was paused for. */
  public void resume() {
    cluster.<Json>done(then -> triggers.setPaused(name, false, then));
  }

  /** The workflows that it has started go on. */
  public void delete() {
    cluster.<Json>done(then -> triggers.delete(name, then));
  }

  /** How many of its workflows have committed. */
  public long committed() {
    return count("committed");
  }

  /** How many of its workflows have aborted. Each of a consumer's attempts counts. */
  public long failed() {
    return count("failed");
  }

  /** How many of a schedule's times were skipped, since an earlier run was still going on. */
  public long skipped() {
    return count("skipped");
  }

  /** How many tuples have expired, or were moved to a consumer's dead letters. */
  public long removed() {
    return count("removed");
  }

  /** Its latest failure, or why it cannot act. */
  public Optional<String> lastError() {
    return shown("lastError") instanceof Json.Text(var text) ? Optional.of(text) : Optional.empty();
  }

  /** Its workflows that have not ended and are not set aside: the oldest five at most. */
  public List<Run> running() {
    return ((Json.Items) shown("workflows"))
        .items().stream().map(id -> find.apply(((Json.Text) id).value())).toList();
  }

  private long count(String field) {
    return Long.parseLong(shown(field).canonical().toStringUtf8());
  }

  private Json shown(String field) {
    time.settle();
    Json listing = cluster.done(triggers::list);
    var trigger =
        ((Json.Items) field(listing, "triggers"))
            .items().stream()
                .filter(it -> field(it, "name").equals(new Json.Text(name)))
                .findFirst()
                .orElseThrow(
                    () -> new AssertionError("The trigger '" + name + "' has been deleted."));
    return field(trigger, field);
  }

  private static Json field(Json object, String name) {
    return Objects.requireNonNullElse(object.at(List.of(name)), Json.Literal.NULL);
  }
}
