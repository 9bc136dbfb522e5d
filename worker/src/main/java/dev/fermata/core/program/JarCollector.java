package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ProgramHashes;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Surveyed;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.ControlRequests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the JARs that nothing needs. The leader of the first shard runs it, and any number of
 * rounds may overlap or be cut short. One round:
 *
 * <ol>
 *   <li>lists the stored JARs that no type names;
 *   <li>has the control group <i>close</i> them. A deploy whose upload began before that must
 *       upload again;
 *   <li>has every home refuse new references to closed programs, and survey those that it has. The
 *       surveys are read twice, so that a child on its way between two homes is seen at one end;
 *   <li>removes those that no home refers to, wherever they were not uploaded after the closing.
 * </ol>
 *
 * <p>Invariant: a JAR stays while a type, a workflow, a kept journal or a promised child names it.
 * See journal/collecting-jars.md.
 */
public final class JarCollector {
  private static final Logger LOG = LoggerFactory.getLogger(JarCollector.class);

  private final Router router;
  private final Loop loop;
  private final ShardTimings timings;
  private final List<PendingRequest> asking = new ArrayList<>();
  private Loop.Timer timer;

  /** The view's replaced programs at the last look. Newer ones may have starts in flight. */
  private List<ByteString> replacedBefore = List.of();

  private long nextRoundAt;

  public JarCollector(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
    this.timings = loop.timings().shard();
    this.nextRoundAt = loop.millis();
    this.timer = loop.after(timings.replacedProgramMillis, this::look);
  }

  public void close() {
    timer.cancel();
    asking.forEach(PendingRequest::cancel);
  }

  private void rest() {
    timer = loop.after(timings.replacedProgramMillis, this::look);
  }

  private void look() {
    var view = router.view();
    var candidates = new LinkedHashSet<>(view.getReplacedProgramsList());
    candidates.retainAll(replacedBefore);
    replacedBefore = view.getReplacedProgramsList();
    if (view.getWriteMode().getReadOnly()
        || (candidates.isEmpty() && loop.millis() < nextRoundAt)) {
      rest();
    } else {
      nextRoundAt = loop.millis() + timings.collectJarsMillis;
      list(0, ByteString.EMPTY, candidates);
    }
  }

  private void list(int shard, ByteString after, Set<ByteString> candidates) {
    if (shard == ShardMap.of(router.view()).initial()) {
      closePrograms(candidates);
      return;
    }
    askAll(
        List.of(Groups.ofShard(shard)),
        Request.newBuilder().setProgram(ProgramRequest.newBuilder().setNextAfter(after)),
        responses -> {
          var next = responses.getFirst().getProgram().getNext();
          if (!next.isEmpty() && !Jars.isOpen(next, router.view())) {
            candidates.add(next);
          }
          list(next.isEmpty() ? shard + 1 : shard, next, candidates);
        });
  }

  private void closePrograms(Set<ByteString> candidates) {
    if (candidates.isEmpty()) {
      rest();
      return;
    }
    var request =
        ControlRequest.newBuilder()
            .setClosePrograms(ProgramHashes.newBuilder().addAllHashes(candidates));
    asking.add(
        ControlRequests.control(
            router,
            request,
            response -> {
              var view = response.getView();
              candidates.removeIf(program -> Jars.isOpen(program, view));
              // A shard that is added later has a later view, so it needs no fence.
              if (view.getPendingShards() > 0) {
                rest();
              } else {
                survey(view, candidates, List.of());
              }
            }));
  }

  /**
   * @param finished the ids of the homes' surveys, if all were done when they were last read
   */
  private void survey(View view, Set<ByteString> candidates, List<Long> finished) {
    if (candidates.isEmpty()) {
      rest();
      return;
    }
    int shards = Groups.shardCount(view);
    var request =
        ProgramRequest.newBuilder()
            .setVersion(view.getProgramsClosedIn())
            .setSurvey(ProgramHashes.newBuilder().addAllHashes(candidates));
    askAll(
        IntStream.range(0, shards).mapToObj(Groups::ofShard).toList(),
        Request.newBuilder().setProgram(request).setShards(shards),
        responses -> {
          var surveys = responses.stream().map(it -> it.getProgram().getSurveyed()).toList();
          surveys.forEach(it -> it.getUsedList().forEach(candidates::remove));
          var ids = surveys.stream().map(Surveyed::getId).toList();
          if (ids.contains(0L)) {
            rest(); // A shard has split, or a later round has begun.
          } else if (ids.equals(finished)) {
            remove(view, new ArrayDeque<>(candidates));
          } else {
            var done = surveys.stream().allMatch(Surveyed::getDone) ? ids : List.<Long>of();
            timer = loop.after(timings.surveyPollMillis, () -> survey(view, candidates, done));
          }
        });
  }

  private void remove(View view, Queue<ByteString> unused) {
    var program = unused.poll();
    if (program == null) {
      rest();
      return;
    }
    LOG.info("Removing program {}, which no type, workflow or journal needs", Jars.name(program));
    var request = ProgramRequest.newBuilder().setVersion(view.getProgramsClosedIn());
    askAll(
        Jars.groups(program, view),
        Request.newBuilder().setProgram(request.setRemove(program)),
        _ -> remove(view, unused));
  }

  /** Calls back with the groups' responses, in the order of their numbers. */
  private void askAll(
      List<Integer> groups, Request.Builder request, Consumer<List<Response>> then) {
    var responses = new TreeMap<Integer, Response>();
    asking.clear();
    for (int group : groups) {
      asking.add(
          router.ask(
              group,
              request.build(),
              response -> {
                responses.put(group, response);
                if (responses.size() == groups.size()) {
                  then.accept(List.copyOf(responses.values()));
                }
              }));
    }
  }
}
