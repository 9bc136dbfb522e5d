package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.StubRecorder;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Handling;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Reply;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.WorkflowHistory;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Splices the history of a restored cluster onto that of the old one, cut at the backup's position.
 * The services have seen the calls of both, and post each deferred answer a second time.
 */
final class RestoredHistory implements AutoCloseable {
  private final History old;
  private final String position;
  private final long backupBeganAt;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private Stubs stubs;
  private Driver driver;
  private int finished;
  private int revived;
  private int absent;

  RestoredHistory(History old, String position, long backupBeganAt) {
    this.old = old;
    this.position = position;
    this.backupBeganAt = backupBeganAt;
  }

  String position() {
    return position;
  }

  int revived() {
    return revived;
  }

  Map<String, String> openServices(List<String> urls) {
    var nodes = urls.stream().map(URI::create).toList();
    stubs = Stubs.start("127.0.0.1", 0, 1, nodes, NodeAccess.NONE, new StubRecorder(events::add));
    driver = new Driver(nodes, 1, Clock.LOCAL, events::add);
    return Stubs.services(stubs.url());
  }

  History seeThrough(Client client) {
    old.stories().forEach(story -> follow(story, client));
    var reads = old.all(Read.class);
    reads.stream().filter(read -> isBelow(read.position())).forEach(events::add);
    for (var queries : reads.stream().map(Read::queries).distinct().toList()) {
      Await.join(driver.read(queries, now()));
    }
    events.add(new Fault(Fault.Kind.CRASH, "the old cluster is lost", backupBeganAt, now()));
    var history = new History();
    events.forEach(history::add);
    return history;
  }

  private void follow(WorkflowHistory story, Client client) {
    var before = story.outcome().orElseThrow();
    if (isBelow(Objects.requireNonNull(before.position()))) {
      finished++;
      assertThat(client.status(story.id()).running()).as(story.id()).isFalse();
      events.add(before);
      events.addAll(story.replies());
      Await.join(driver.await(story.id()));
    } else if (exists(story, client)) {
      revived++;
      story.calls().forEach(call -> answerAgain(call, client));
      var after = client.await(story.id());
      Await.join(driver.await(story.id()));
      assertThat(after.position()).as(story.id()).isGreaterThan(position);
    } else {
      absent++;
      assertThat(story.calls()).as(story.id()).allMatch(call -> call.arrivedAt() > backupBeganAt);
      return;
    }
    events.add(story.submission().orElseThrow());
    events.addAll(story.calls());
  }

  private void answerAgain(Call call, Client client) {
    if (call.handling() == Handling.DEFERRED) {
      long sentAt = now();
      boolean recorded = true;
      try {
        client.reply(call.token(), Map.of("ref", call.ref(), "approved", true));
      } catch (RefusedException _) {
        recorded = false;
      }
      events.add(new Reply(call.workflow(), call.key(), call.ref(), sentAt, now(), recorded));
    }
  }

  private static boolean exists(WorkflowHistory story, Client client) {
    try {
      client.status(story.id());
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  private boolean isBelow(String other) {
    return other.compareTo(position) < 0;
  }

  private static long now() {
    return Clock.LOCAL.now();
  }

  @Override
  public void close() {
    if (driver != null) {
      driver.close();
      stubs.close();
    }
  }

  @Override
  public String toString() {
    return "%d finished, %d revived, %d absent.".formatted(finished, revived, absent);
  }
}
