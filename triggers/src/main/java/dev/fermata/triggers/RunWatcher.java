package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.home.state.DeedHistory;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TriggerRun;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts one trigger's workflows, and keeps a long poll open on each until it has ended. */
final class RunWatcher {
  /** The latest that is known of a workflow. */
  sealed interface RunStatus {
    default boolean hasEnded() {
      return this instanceof Committed || this instanceof Failed || this instanceof Abandoned;
    }

    default boolean isHeldUp() {
      return this instanceof Running(var heldUpBy) && !heldUpBy.isEmpty();
    }
  }

  /** A request about it is on its way, or will be sent again. */
  record Pending() implements RunStatus {}

  /**
   * @param heldUpBy for people: why it waits for an operator or a reservation, or else empty
   */
  record Running(String heldUpBy) implements RunStatus {}

  /**
   * Its home has no such workflow. Unless it was purged, it may yet be started by a controller that
   * has been replaced.
   */
  record Missing(boolean wasPurged) implements RunStatus {}

  /** It never started, and now never can. */
  record Abandoned() implements RunStatus {}

  record Committed() implements RunStatus {}

  /**
   * @param deeds those of its series; absent if it could not be started
   */
  record Failed(String why, Ending.Cause cause, Optional<SentKeys> deeds) implements RunStatus {}

  private final Namespace namespace;
  private final String trigger;
  private final ClientService client;
  private final Loop loop;
  private final Runnable changed;
  private final Map<String, RunStatus> runs = new HashMap<>();

  RunWatcher(
      Namespace namespace, String trigger, ClientService client, Loop loop, Runnable changed) {
    this.namespace = namespace;
    this.trigger = namespace.stored(trigger);
    this.client = client;
    this.loop = loop;
    this.changed = changed;
  }

  /** Begins to watch the workflow if it is new. */
  RunStatus latest(String id) {
    if (runs.putIfAbsent(id, new Pending()) == null) {
      poll(id, 0);
    }
    return runs.getOrDefault(id, new Pending());
  }

  void forgetAllBut(Set<String> ids) {
    runs.keySet().retainAll(ids);
  }

  void start(Run run, String type, ByteString input, @Nullable Pattern take) {
    var id = run.id();
    var facts = TriggerRun.newBuilder().setDueWallMillis(run.scheduledMillis());
    facts.setTrustedIn(run.series().trustedIn());
    if (run.hasTuple()) {
      facts.setSeries(trigger + "#" + run.series().name());
      facts.setSentKeys(DeedHistory.forNextAttempt(run.deeds()));
    }
    runs.put(id, new Pending());
    client.startRun(
        trigger,
        namespace.stored(id),
        namespace.stored(type),
        input,
        take,
        facts.build(),
        observer(id));
  }

  /**
   * Uses up the id with an empty transaction, which fences a start that is still on its way. If the
   * start came first, the workflow is watched like any other.
   */
  void abandon(String id) {
    runs.put(id, new Pending());
    client.transact(namespace.stored(id), new TransactionBody().build(), observer(id));
  }

  private void poll(String id, long waitMillis) {
    if (runs.getOrDefault(id, new Pending()).isHeldUp()) {
      client.status(namespace.stored(id), waitMillis, observer(id));
    } else if (runs.containsKey(id)) {
      client.statusOnceEndedOrHeldUp(namespace.stored(id), waitMillis, observer(id));
    }
  }

  private Consumer<Outcome<Status>> observer(String id) {
    return outcome -> {
      switch (outcome) {
        case Outcome.Done<Status>(var status) when status.hasEnding() -> see(id, ending(status));
        case Outcome.Done<Status>(var status) -> {
          see(id, new Running(heldUpBy(status)));
          poll(id, loop.timings().workflow().triggerRunPollMillis);
        }
        case Outcome.Refused<Status>(var why, _)
            when why == Outcome.Why.NOT_FOUND || why == Outcome.Why.FORGOTTEN ->
            see(id, new Missing(why == Outcome.Why.FORGOTTEN));
        case Outcome.Refused<Status>(var why, var detail) when why == Outcome.Why.INVALID ->
            see(
                id,
                new Failed(namespace.readable(detail), Ending.Cause.OTHER_CAUSE, Optional.empty()));
        default -> {
          see(id, new Pending());
          loop.after(loop.timings().workflow().triggerPollMillis, () -> poll(id, 0));
        }
      }
    };
  }

  private static String heldUpBy(Status status) {
    if (status.hasPaused()) {
      return "paused as %s, and waits for an operator".formatted(status.getPaused().getReason());
    }
    return status.getAwaitsFreeCopies() ? "waits for copies that others have reserved" : "";
  }

  private static RunStatus ending(Status status) {
    var ending = status.getEnding();
    if (status.getType().equals(Program.TRANSACTION)) {
      return new Abandoned();
    }
    return ending.getCommitted()
        ? new Committed()
        : new Failed(
            (ending.getReason() + " " + ending.getDetail()).strip(),
            ending.getCause(),
            Optional.of(status.getSentKeys()));
  }

  private void see(String id, RunStatus runStatus) {
    var before = runs.replace(id, runStatus);
    boolean isNews =
        runStatus.isHeldUp()
            ? !runStatus.equals(before)
            : !(runStatus instanceof Running || runStatus instanceof Pending);
    if (before != null && isNews) {
      changed.run();
    }
  }
}
