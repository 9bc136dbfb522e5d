package dev.fermata.core.commit;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.leader.SpaceHarness;
import dev.fermata.core.space.leader.StoryFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays the coordinator's stories. A story acts as the shards, the home's log and the sequencer,
 * and its answers are what the coordinator sends them. Attempt {@code 2.1} is the first of term 2.
 *
 * <pre>
 * begin SHARD...                           an append asks for an attempt on these shards
 * chain WORKFLOW [PREDECESSOR]             the same on shard 0, after a conflict
 * cancel ATTEMPT                           the log applies a cancel before its proposals
 * vote SHARD ATTEMPT VERDICT [FOOTPRINT]   a shard answers a prepare
 * position N                               the sequencer answers the oldest request
 * apply | refuse                           the log applies, or refuses, its oldest proposal
 * ack SHARD                                a shard answers a settle
 * inquire ATTEMPT                          a shard asks about a hold that is in doubt
 * down SHARD | up SHARD                    a shard loses its leader, or gets one
 * failover                                 a new term begins, without the unapplied proposals
 * wait MILLIS
 * </pre>
 */
class CoordinatorStoriesTest {
  private static final int SHARDS = 2;
  private static final long TICK_MILLIS = 100;

  private final SpaceHarness harness = new SpaceHarness(0, SHARDS);
  private final Router router = harness.router;
  private final Attempts attempts = new Attempts(harness.store(0));
  private final List<String> answers = new ArrayList<>();
  private final Queue<HomeCommand> proposals = new ArrayDeque<>();
  private final Queue<Consumer<Position>> positionRequests = new ArrayDeque<>();
  private final Map<String, Consumer<Response>> unanswered = new HashMap<>();
  private long term = 1;
  private Coordinator coordinator = newCoordinator();

  static List<Path> stories() throws IOException {
    return StoryFiles.in("coordinator");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("stories")
  void send(Path story) throws IOException {
    for (int shard = 0; shard < SHARDS; shard++) {
      harness.depose(shard);
      host(shard);
    }
    harness.loop.every(TICK_MILLIS, () -> coordinator.tick(harness.loop.millis()));
    StoryFiles.play(story, this::play);
  }

  private List<String> play(String line) {
    answers.clear();
    var words = List.of(line.split(" ", -1));
    switch (words.getFirst()) {
      case "begin" -> begin(words.subList(1, words.size()));
      case "chain" -> chain(words.get(1), words.size() > 2 ? words.get(2) : "");
      case "cancel" -> cancel(words.get(1));
      case "vote" -> startPreparing(words);
      case "position" -> positionRequests.remove().accept(position(words.get(1)));
      case "apply" -> apply(proposals.remove());
      case "refuse" -> coordinator.appended(proposals.remove().getAppend().getAttempt());
      case "ack" -> reply(words.get(1), SpaceResponse.newBuilder().setVerdict(Verdict.SETTLED));
      case "inquire" -> inquire(words.get(1));
      case "down" -> router.unhost(Groups.ofShard(Integer.parseInt(words.get(1))));
      case "up" -> host(Integer.parseInt(words.get(1)));
      case "failover" -> failOver();
      case "wait" -> harness.loop.runFor(Long.parseLong(words.get(1)));
      default -> throw new IllegalArgumentException("a story has no line " + line);
    }
    harness.loop.runFor(1);
    return List.copyOf(answers);
  }

  private Coordinator newCoordinator() {
    return new Coordinator(0, term, attempts, router, this::requestPosition, this::propose);
  }

  private void failOver() {
    coordinator.close();
    proposals.clear();
    positionRequests.clear();
    unanswered.clear();
    term++;
    coordinator = newCoordinator();
    coordinator.inherit();
  }

  private void begin(List<String> shards) {
    var append = Append.newBuilder();
    shards.forEach(shard -> append.addPartsBuilder().setShard(Integer.parseInt(shard)));
    proposals.add(HomeCommand.newBuilder().setAppend(coordinator.begin(append.build())).build());
  }

  private void chain(String workflow, String predecessor) {
    var append = Append.newBuilder().setFollows(predecessor);
    append.getContenderBuilder().setWorkflow(workflow).setConflicts(1);
    append.addPartsBuilder().setShard(0);
    proposals.add(HomeCommand.newBuilder().setAppend(coordinator.begin(append.build())).build());
  }

  private void cancel(String attempt) {
    var abort = Decision.newBuilder().setAttempt(attemptId(attempt)).build();
    coordinator.decided(requireNonNull(attempts.decide(abort)));
  }

  private void requestPosition(Consumer<Position> then) {
    answers.add("sequencer: next");
    positionRequests.add(then);
  }

  private void propose(HomeCommand command) {
    proposals.add(command);
    if (command.hasDecide()) {
      var decide = command.getDecide();
      var why = decide.hasConflict() ? ", " + decide.getConflict().getVerdict() : "";
      why = decide.hasIfCommitted() ? ", if " + name(decide.getIfCommitted()) + " has" : why;
      answers.add("log: " + describe(decide.getDecision()) + why.toLowerCase(Locale.ROOT));
    } else {
      command.getForget().getAttemptsList().forEach(id -> answers.add("log: forget " + name(id)));
    }
  }

  private void apply(HomeCommand command) {
    if (command.hasAppend()) {
      attempts.intend(Coordinator.attemptOf(command.getAppend()));
      coordinator.appended(command.getAppend().getAttempt());
    } else if (command.hasDecide()) {
      var decided = attempts.decide(command.getDecide());
      if (decided != null) {
        coordinator.decided(decided);
      }
    } else {
      command.getForget().getAttemptsList().forEach(attempts::forget);
    }
  }

  private void host(int shard) {
    router.host(Groups.ofShard(shard), (request, reply) -> receive(shard, request, reply));
  }

  private void receive(int shard, Request request, Consumer<Response> reply) {
    if (request.getSpace().hasPrepare()) {
      var prepare = request.getSpace().getPrepare();
      var attempt = name(prepare.getAttempt());
      var after = prepare.hasAfter() ? " after " + name(prepare.getAfter()) : "";
      unanswered.put(shard + " " + attempt, reply);
      answers.add("shard %d: prepare %s%s".formatted(shard, attempt, after));
    } else {
      var settle = request.getSpace().getSettle();
      var decisions =
          settle.getDecisionsList().stream()
              .map(CoordinatorStoriesTest::describe)
              .collect(Collectors.joining(", "));
      unanswered.put(Integer.toString(shard), reply);
      answers.add(
          "shard %d: %s; low water %s".formatted(shard, decisions, name(settle.getLowWater())));
    }
  }

  private void startPreparing(List<String> words) {
    var startPreparing =
        SpaceResponse.newBuilder()
            .setVerdict(Verdict.valueOf(words.get(3).toUpperCase(Locale.ROOT)));
    if (words.size() > 4) {
      startPreparing.setLatestAccess(position(words.get(4)));
    }
    reply(words.get(1) + " " + words.get(2), startPreparing);
  }

  private void reply(String request, SpaceResponse.Builder response) {
    requireNonNull(unanswered.remove(request), request)
        .accept(Response.newBuilder().setSpace(response).build());
  }

  private static AttemptId attemptId(String name) {
    var numbers = name.split("\\.", -1);
    return AttemptId.newBuilder()
        .setTerm(Long.parseLong(numbers[0]))
        .setCounter(Long.parseLong(numbers[1]))
        .build();
  }

  private void inquire(String attempt) {
    var known = coordinator.answer(Inquiry.newBuilder().addAttempts(attemptId(attempt)).build());
    answers.add(known.getDecisionsCount() == 0 ? "no decision" : describe(known.getDecisions(0)));
  }

  private static Position position(String counter) {
    return Position.newBuilder().setTerm(1).setCounter(Long.parseLong(counter)).build();
  }

  private static String describe(Decision decision) {
    return decision.hasPosition()
        ? "commit " + name(decision.getAttempt()) + " at " + decision.getPosition().getCounter()
        : "abort " + name(decision.getAttempt());
  }

  private static String name(AttemptId id) {
    return id.getTerm() + "." + id.getCounter();
  }
}
