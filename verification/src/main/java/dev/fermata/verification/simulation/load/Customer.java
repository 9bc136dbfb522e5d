package dev.fermata.verification.simulation.load;

import static dev.fermata.verification.simulation.programs.Dialogues.HEARD;
import static dev.fermata.verification.simulation.programs.Dialogues.NOTHING;
import static dev.fermata.verification.simulation.programs.Dialogues.RUNNERS;
import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Status;
import dev.fermata.verification.simulation.programs.Dialogues;
import dev.fermata.verification.simulation.programs.Dialogues.Change;
import dev.fermata.verification.simulation.programs.Dialogues.Exchange;
import dev.fermata.verification.simulation.programs.Dialogues.Manner;
import dev.fermata.verification.simulation.programs.Dialogues.Script;
import dev.fermata.verification.simulation.programs.Dialogues.Source;
import dev.fermata.verification.simulation.programs.Dialogues.Step;
import dev.fermata.verification.simulation.programs.Dialogues.Topic;
import dev.fermata.verification.simulation.programs.Dialogues.Words;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The other side of one generated dialogue. It replies soon, late or never, and judges all that it
 * is told by what it has really said, and when. It knows nothing of runs or rewinds.
 */
final class Customer {
  private record Request(String key, long cameAt) {}

  /** A timer's clock may run faster than the world's. */
  private static final double CLOCK_TOLERANCE = 0.98;

  final String id;
  final Script script;

  /** Whether the fare changes none of its calls and waits. */
  final boolean isSteady;

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Map<String, Request> requests = new LinkedHashMap<>();

  /** By request: what it has replied, when that was acknowledged, and what was said to be heard. */
  private final Map<String, String> replies = new HashMap<>();

  private final Map<String, Long> acknowledgedAt = new HashMap<>();
  private final Map<String, String> heard = new HashMap<>();
  private int sent;
  private int underWay;
  private boolean hasLeft;

  Customer(World world, Clients clients, SeededRandom random, int number) {
    this.world = world;
    this.clients = clients;
    this.random = random;
    id = "dialogue-" + number;
    isSteady = random.chance(0.6);

    var topics = new ArrayList<Topic>();
    for (int count = random.between(1, 2); topics.size() < count; ) {
      // A reply that is quicker than its wait looks like stock there, so it may change its
      // question.
      var source = Source.values()[random.between(0, Source.values().length - (isSteady ? 1 : 2))];
      var key = (source == Source.COMMON_CHANNEL ? "desk" + number : id) + "/" + topics.size();
      topics.add(new Topic(topics.size(), source, key, steps(topics.size())));
    }
    script = new Script("d" + number, topics);
  }

  private List<Step> steps(int topic) {
    var manners = new ArrayList<>(List.of(Manner.values()));
    if (isSteady) {
      manners.remove(Manner.POLLING_UNTIL); // Its number of waits depends on when it runs.
    }
    var steps = new ArrayList<Step>();
    for (int count = random.between(1, 4); steps.size() < count; ) {
      if (topic > 0 || !isSteady || steps.stream().anyMatch(it -> it.manner() == Manner.ORDER)) {
        manners.remove(Manner.ORDER);
      }
      var manner = random.pick(manners);
      steps.add(
          new Step(
              topic + "." + steps.size(),
              manner,
              4 * (int) (manner == Manner.RACE ? random.scale(1, 20) : random.scale(10, 300)),
              random.chance(isSteady ? 0.5 : 0.1),
              random.chance(0.7),
              isSteady || random.chance(0.6)
                  ? Change.NONE
                  : random.pick(List.of(Change.values()))));
    }
    return steps;
  }

  void onRequest(String text, String key) {
    var first = requests.putIfAbsent(text, new Request(key, world.scheduler.millis()));
    int told = text.indexOf(HEARD);
    if (first != null) {
      require(first.key().equals(key), "'%s' came under two keys", text);
    } else if (told >= 0) {
      judge(new Exchange(text.substring(0, told), text.substring(told + HEARD.length())));
    } else if (!text.equals(Dialogues.DONE) && !text.endsWith("?") && !hasLeft) {
      perhapsReply(text);
    }
  }

  /** Once all is said, it lets the dialogue end. */
  void leaveIfDone() {
    if (!hasLeft && underWay == 0 && requests.containsKey(Dialogues.DONE)) {
      hasLeft = true;
      put(script.key(), "", () -> {});
    }
  }

  void judge(Dialogues.Minutes minutes) {
    var made = new ArrayList<String>();
    for (var topic : minutes.topics()) {
      var unheard = new ArrayList<String>();
      for (var exchange : topic) {
        judge(exchange);
        var request = exchange.request();
        made.addAll(List.of(request, request + "?", request + HEARD + exchange.heard()));
        unheard.add(replies.getOrDefault(request, request + "?"));
        require(
            exchange.heard().equals(NOTHING) || unheard.remove(exchange.heard()),
            "%s has a reply to no question that this run had asked, in %s",
            exchange,
            topic);
      }
    }
    for (var text : requests.keySet()) {
      require(
          text.equals(Dialogues.DONE) || !stepOf(text).byDeeds() || made.contains(text),
          "it committed without the deed '%s'",
          text);
    }
  }

  void require(boolean holds, String problem, Object... details) {
    if (!holds) {
      world.fail(
          Check.REPLIES, "%s: %s, under %s".formatted(id, problem.formatted(details), script));
    }
  }

  private void judge(Exchange exchange) {
    var request = exchange.request();
    var step = stepOf(request);
    var before = heard.putIfAbsent(request, exchange.heard());
    require(
        !isSteady || before == null || before.equals(exchange.heard()),
        "a rewind has turned '%s' into %s",
        String.valueOf(before),
        exchange);

    if (step.manner() == Manner.ORDER) {
      var order = requireNonNull(replies.get(request));
      require(order.equals(exchange.heard()), "%s came as %s", exchange, order);
    } else if (exchange.heard().equals(NOTHING)
        && step.manner() != Manner.FIRM
        && step.manner() != Manner.POLLING_UNTIL) {
      double due =
          requireNonNull(requests.get(request)).cameAt() + CLOCK_TOLERANCE * step.millis() - 1;
      require(world.scheduler.millis() >= due, "%s has timed out early", exchange);
      require(
          acknowledgedAt.getOrDefault(request, Long.MAX_VALUE) >= due,
          "%s, though its reply came in time",
          exchange);
    }
  }

  private void perhapsReply(String request) {
    var step = stepOf(request);
    var topic = topicOf(request);
    if (step.manner() == Manner.ORDER) {
      var order = random.shuffled(RUNNERS);
      replies.put(request, String.join(",", order));
      underWay++;
      sendInOrder(topic, order);
    } else if (step.manner() != Manner.SLEEP
        && step.manner() != Manner.RACE
        && random.chance(0.7)) {
      var text = isSteady && random.chance(0.5) ? "yes" : "yes to " + request;
      replies.put(request, text);
      underWay++;
      clients.later("a reply", random.scale(1, 2L * step.millis()), () -> reply(request, text));
    }
  }

  private void reply(String request, String text) {
    var topic = topicOf(request);
    Runnable acknowledged =
        () -> {
          acknowledgedAt.put(request, world.scheduler.millis());
          underWay--;
        };
    if (topic.source() == Source.MAILBOX
        || (topic.source() == Source.EITHER && random.chance(0.5))) {
      send(Dialogues.MAILBOXES.get(topic.number()).name(), text, acknowledged);
    } else {
      put(topic.key(), text, acknowledged);
    }
  }

  private void sendInOrder(Topic topic, List<String> runners) {
    Runnable rest = () -> sendInOrder(topic, runners.subList(1, runners.size()));
    if (runners.isEmpty()) {
      underWay--;
    } else if (runners.getFirst().equals(RUNNERS.getLast())) {
      send(runners.getFirst(), "", rest);
    } else {
      put(topic.key() + "/" + runners.getFirst(), "", rest);
    }
  }

  /** It is refused only if the dialogue has been cancelled. */
  private void send(String mailbox, String text, Runnable then) {
    var name = "m" + sent++;
    var body = LargeChannel.canonical(new Words(text));
    clients.<MessageStatus>retryUntilKnown(
        "a message to " + id,
        (lane, done) -> lane.clientService().messages().send(id, mailbox, name, body, 0, done),
        _ -> then.run());
  }

  private void put(String key, String text, Runnable then) {
    var tuple = Map.of("channel", "words", "key", key, "tuple", new Words(text));
    transact(Map.of("put", List.of(tuple)), then);
  }

  void transact(Object change, Runnable then) {
    var name = script.key() + "-" + sent++;
    var body = LargeChannel.canonical(change);
    clients.<Status>expectSuccess(
        name, (lane, done) -> lane.clientService().transact(name, body, done), _ -> then.run());
  }

  private Topic topicOf(String request) {
    return script.topics().get(request.charAt(0) - '0');
  }

  private Step stepOf(String request) {
    return topicOf(request).steps().get(request.charAt(2) - '0');
  }
}
