package dev.fermata.core.space.leader;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.AwaitFired;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Subscribe;
import dev.fermata.core.schema.Turn;
import dev.fermata.core.schema.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Plays the lines of a story against one shard. A line is {@code WHO VERB ARGUMENTS}, and each
 * answer is reported, under the asker's name, after the line that brought it about. A name's number
 * is its attempt and its age, so {@code w1} is older than {@code w2}; {@code w1.2} is its second
 * attempt. {@code w2 follow w1 PART} prepares in a chain, and {@code w2 queue-with 7 PART} names a
 * team. Parts are written as {@code take 2 stock {}, put 1 orders {"n":1}, claim 0..3 jobs *}.
 */
final class StoryRunner {
  private final SpaceHarness rig = new SpaceHarness(0, 1);
  private final List<String> answers = new ArrayList<>();
  private long token;
  private long batches;

  List<String> tell(String line) {
    answers.clear();
    var words = line.split(" ", 3);
    var rest = words.length > 2 ? words[2] : "";
    switch (words[0]) {
      case "given" -> rig.commitNow(part(words[1] + " " + rest).getDeltasList());
      case "wait" -> rig.loop.runFor(Long.parseLong(words[1]));
      case "save" -> rig.save();
      case "failover" -> rig.failOver(0);
      case "holds" -> answers.add("" + rig.space(0).holds());
      case "home" -> decide(words[1], rest);
      default -> ask(words[0], words[1], rest);
    }
    rig.loop.runFor(8);
    return List.copyOf(answers);
  }

  private void ask(String who, String verb, String rest) {
    if (verb.startsWith("await")) {
      var claim = part(rest).getClaims(0).toBuilder().setForTake(!verb.equals("await"));
      watch(Watch.newBuilder().setWorkflow(who).addClaims(claim));
    } else {
      rig.ask(0, request(who, verb, rest), it -> report(who, it));
    }
  }

  private void watch(Watch.Builder watch) {
    var batch = Subscribe.newBuilder().setToken(token).setSequence(batches++).addWatches(watch);
    rig.ask(
        0,
        SpaceRequest.newBuilder().setSubscribe(batch),
        response -> {
          if (token == 0) {
            token = response.getSubscription().getToken();
            poll(0);
          }
        });
  }

  private void poll(long received) {
    var poll = AwaitFired.newBuilder().setToken(token).setReceived(received);
    rig.ask(
        0,
        SpaceRequest.newBuilder().setAwaitFired(poll),
        response -> {
          var state = response.getSubscription();
          state.getFiredList().forEach(it -> answers.add(it.getWorkflow() + " woken"));
          if (state.getToken() == token) {
            poll(received + state.getFiredCount());
          } else {
            answers.add("subscription lost");
          }
        });
  }

  private void decide(String who, String position) {
    var settle =
        Messages.settle(attempt(who), position.startsWith("@") ? position(position) : null);
    rig.decided.put(attempt(who), settle.getSettle().getDecisions(0));
  }

  private static SpaceRequest.Builder request(String who, String verb, String rest) {
    var request = SpaceRequest.newBuilder();
    var words = rest.split(" ", -1);
    var workflow = who.split("\\.", -1)[0];
    var contender =
        Contender.newBuilder()
            .setWorkflow(workflow)
            .setSince(number(workflow))
            .setConflicts(tries(who));
    var turn = Turn.newBuilder().setContender(contender).setWaitMillis(10_000);
    return switch (verb) {
      case "prepare" ->
          request.setPrepare(
              Prepare.newBuilder()
                  .setAttempt(attempt(who))
                  .setContender(contender)
                  .setPart(part(rest)));
      case "follow" ->
          request.setPrepare(
              request(who, "prepare", afterFirstWord(rest)).getPrepare().toBuilder()
                  .setAfter(attempt(words[0])));
      case "queue-with", "queue-or-rewind" ->
          request.setTurn(
              turn.setTeam(Long.parseLong(words[0]))
                  .setMayRewindFirst(verb.endsWith("rewind"))
                  .setPart(part(afterFirstWord(rest))));
      case "commit" -> request.setSettle(Messages.settle(attempt(who), position(rest)).getSettle());
      case "abort" -> request.setSettle(Messages.settle(attempt(who), null).getSettle());
      case "is-low-water" -> request.setSettle(Messages.lowWater(attempt(who)).getSettle());
      case "queue" -> request.setTurn(turn.setPart(part(rest)));
      case "done" -> request.setTurn(turn.setDone(true));
      case "find", "take" ->
          request.setFind(
              Find.newBuilder()
                  .setCopies(Long.parseLong(words[0]))
                  .setPattern(Messages.pattern(words[1], words[2]))
                  .setTaker(verb.equals("take") ? workflow : ""));
      case "check" ->
          request.setCheck(
              Check.newBuilder()
                  .setPosition(position(words[0]))
                  .addAllClaims(part(afterFirstWord(rest)).getClaimsList()));
      case "read" ->
          request.setRead(
              Read.newBuilder()
                  .setPosition(position(words[0]))
                  .setLimit(100)
                  .setQuery(
                      Query.newBuilder()
                          .setPattern(Messages.pattern(words[1], words[2]))
                          .setEveryKey(words[1].endsWith("/*"))));
      default -> throw new IllegalArgumentException("a story has no verb " + verb);
    };
  }

  private static String afterFirstWord(String text) {
    return text.substring(text.indexOf(' ') + 1);
  }

  private void report(String who, SpaceResponse response) {
    var checked = response.getChecked();
    var page = response.getPage();
    if (checked.getHeldUp() || page.getHeldUp()) {
      answers.add(who + " held up");
    } else if (checked.getExpired() || page.getExpired()) {
      answers.add(who + " expired");
    } else if (response.getKindCase() != SpaceResponse.KindCase.KIND_NOT_SET) {
      answers.add(who + " " + describe(response));
    }
  }

  private static String describe(SpaceResponse response) {
    return switch (response.getKindCase()) {
      case FOUND -> rows(response.getFound().getRowsList());
      case PAGE -> rows(response.getPage().getRowsList());
      case CHECKED -> response.getChecked().getStaleCount() == 0 ? "true" : "false";
      case TURN ->
          response.getTurn().getGranted()
              ? "go"
              : response.getTurn().getStaleCount() > 0 ? "rewind first" : "no turn";
      case VERDICT, SUBSCRIPTION, CHANGES, CHANGED, CHANGED_CHANNELS, TICKETS, KIND_NOT_SET ->
          response.getVerdict().name().toLowerCase(Locale.ROOT);
    };
  }

  private static String rows(List<Row> rows) {
    var texts =
        rows.stream()
            .map(
                it ->
                    (it.getKey() + " " + it.getCount() + " " + it.getTuple().toStringUtf8())
                        .strip());
    return rows.isEmpty() ? "nothing" : texts.collect(Collectors.joining(", "));
  }

  private static Part part(String text) {
    var part = Part.newBuilder();
    for (var clause : text.split(", ", -1)) {
      var words = clause.split(" ", -1);
      if (words[0].equals("claim")) {
        var bounds = words[1].split("\\.\\.", -1);
        var claim =
            Messages.atLeast(Long.parseLong(bounds[0]), Messages.pattern(words[2], words[3]));
        part.addClaims(
            bounds[1].isEmpty()
                ? claim
                : claim.toBuilder().setMax(Long.parseLong(bounds[1])).build());
      } else {
        long copies = Long.parseLong(words[1]);
        part.addDeltas(
            Messages.delta(words[2], words[3], words[0].equals("take") ? -copies : copies));
      }
    }
    return part.build();
  }

  /** Above the attempts and positions that {@code given} uses. */
  private static AttemptId attempt(String who) {
    return Messages.attempt(0, 1_000 + 10 * number(who.split("\\.", -1)[0]) + tries(who));
  }

  private static Position position(String text) {
    return Messages.position(1_000 + Long.parseLong(text.substring(1)));
  }

  private static long number(String name) {
    return Long.parseLong(name.substring(1));
  }

  private static int tries(String who) {
    return who.contains(".") ? Integer.parseInt(who.substring(who.indexOf('.') + 1)) : 1;
  }
}
