package dev.fermata.verification.simulation.load;

import static dev.fermata.verification.simulation.programs.Dialogues.CONFIRM;
import static dev.fermata.verification.simulation.programs.Dialogues.HEARD;
import static dev.fermata.verification.simulation.programs.Dialogues.RUNNERS;
import static dev.fermata.verification.simulation.programs.Dialogues.YES_TO;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.verification.simulation.load.DialogueRecord.Request;
import dev.fermata.verification.simulation.load.DialogueRecord.Sending;
import dev.fermata.verification.simulation.programs.Dialogues;
import dev.fermata.verification.simulation.programs.Dialogues.Balance;
import dev.fermata.verification.simulation.programs.Dialogues.Fare;
import dev.fermata.verification.simulation.programs.Dialogues.Manner;
import dev.fermata.verification.simulation.programs.Dialogues.Script;
import dev.fermata.verification.simulation.programs.Dialogues.Seat;
import dev.fermata.verification.simulation.programs.Dialogues.Source;
import dev.fermata.verification.simulation.programs.Dialogues.Topic;
import dev.fermata.verification.simulation.programs.Dialogues.Words;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The outside world of one generated dialogue. It replies soon, late or never, changes the data
 * that the dialogue has matched, and records all that for its {@link DialogueJudge}.
 */
final class Customer {
  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int FIRST_BALANCE = 10;

  final String id;
  final Script script;
  final DialogueJudge judge;

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final DialogueRecord record = new DialogueRecord();
  private final double replyRate;
  private int sent;

  /** How many replies and changes have been planned, and are not yet acknowledged. */
  private int underWay;

  private boolean hasLeft;

  Customer(World world, Clients clients, SeededRandom random, int number) {
    this.world = world;
    this.clients = clients;
    this.random = random;
    id = "dialogue-" + number;
    script = DialogueScripts.generate(random, id, number);
    judge = new DialogueJudge(world, id, script, record);
    replyRate = random.chance(0.2) ? 0 : 0.7;
    record.firstFare = random.between(0, 1);
    record.balance = FIRST_BALANCE;
  }

  /** Puts the tuples that the dialogue begins with. */
  void prepare(Runnable then) {
    var tuples =
        List.of(
            tuple("fares", new Fare(record.firstFare)),
            tuple("stalls", new Seat(1)),
            tuple("stalls", new Seat(2)),
            tuple("balances", new Balance(FIRST_BALANCE)));
    transact(Map.of("put", tuples), then);
  }

  void beginChanges() {
    changeTheFare(random.between(1, 3));
    if (script.takesASeat()) {
      int taken = random.between(1, 2);
      record.seatLeft = 3 - taken;
      var take = Map.of("take", List.of(match("stalls", new Seat(taken))));
      plan(
          "a rival",
          random.scale(30, 2_000),
          done -> {
            record.seatLostAt = world.scheduler.millis();
            transact(take, done);
          });
    }
    if (script.debits()) {
      plan("a balance", random.scale(30, 4_000), this::changeTheBalance);
    }
  }

  CallTransport.Result onRequest(String text, CallTransport.Post post) {
    var key = post.idempotencyKey();
    var first = record.requests.putIfAbsent(text, new Request(key, world.scheduler.millis()));
    int told = text.indexOf(HEARD);
    boolean asks = Character.isDigit(text.charAt(0)) && told < 0 && !text.endsWith("?");
    if (first != null) {
      judge.require(first.key().equals(key), "'%s' came under two keys", text);
    } else if (told >= 0) {
      judge.onTold(text.substring(0, told), text.substring(told + HEARD.length()));
    } else if (text.startsWith(CONFIRM)) {
      var yes = YES_TO + text;
      reply(
          text, yes, random.scale(1, 500), done -> send(Dialogues.CONFIRMATIONS.name(), yes, done));
    } else if (asks) {
      perhapsReply(text, post.replyToken());
    }
    return asks && script.stepOf(text).manner() == Manner.POSTED
        ? new CallTransport.Responded(ACCEPTED, ByteString.EMPTY)
        : new CallTransport.Responded(OK, post.body());
  }

  /** Once all is said and changed, it lets the dialogue end. */
  void leaveIfDone() {
    if (!hasLeft && underWay == 0 && record.requests.containsKey(Dialogues.DONE)) {
      hasLeft = true;
      transact(Map.of("put", List.of(tuple("gates", new Words("")))), () -> {});
    }
  }

  private void changeTheFare(int times) {
    plan(
        "a fare",
        random.scale(30, 2_000),
        done -> {
          var change =
              replacing("fares", new Fare(record.lastFare()), new Fare(record.lastFare() + 1));
          var sending = new Sending(world.scheduler.millis());
          record.fareChanges.add(sending);
          transact(
              change,
              () -> {
                sending.acknowledgedAt = world.scheduler.millis();
                if (times > 1) {
                  changeTheFare(times - 1);
                }
                done.run();
              });
        });
  }

  private void changeTheBalance(Runnable done) {
    record.balance = 2 * FIRST_BALANCE;
    record.balanceHasChanged = true;
    transact(replacing("balances", new Balance(FIRST_BALANCE), new Balance(record.balance)), done);
  }

  private void perhapsReply(String request, String token) {
    var step = script.stepOf(request);
    var topic = script.topicOf(request);
    long delay = random.scale(1, 2L * step.millis());
    var text = DialogueScripts.isSteady(script) && random.chance(0.5) ? "yes" : YES_TO + request;
    if (step.manner() == Manner.ORDER) {
      var order = random.shuffled(RUNNERS);
      reply(request, String.join(",", order), 0, done -> sendInOrder(topic, order, done));
    } else if (step.manner() == Manner.POSTED) {
      reply(request, text, delay, done -> post(token, text, done));
    } else if (!step.manner().getsReplies() || hasLeft || !random.chance(replyRate)) {
      return;
    } else if (step.manner().looks()) {
      var key = topic.key() + "/" + step.name();
      boolean nods = step.look().isForNods();
      var tuple = nods ? new Dialogues.Nod() : new Words(text);
      reply(request, text, delay, done -> put(nods ? "nods" : "words", key, tuple, done));
    } else {
      boolean byMessage =
          topic.source() == Source.MAILBOX
              || (topic.source() == Source.EITHER && random.chance(0.5));
      var mailbox = Dialogues.MAILBOXES.get(topic.number()).name();
      reply(
          request,
          text,
          delay,
          byMessage ? done -> send(mailbox, text, done) : done -> put(topic.key(), text, done));
    }
  }

  private void reply(String request, String text, long delayMillis, Consumer<Runnable> delivery) {
    record.replyTexts.put(request, text);
    plan(
        "a reply",
        delayMillis,
        done -> {
          var sending = new Sending(world.scheduler.millis());
          record.replies.put(request, sending);
          delivery.accept(
              () -> {
                sending.acknowledgedAt = world.scheduler.millis();
                done.run();
              });
        });
  }

  /** Runs the task later. The customer does not leave until the task has called back. */
  private void plan(String what, long delayMillis, Consumer<Runnable> task) {
    underWay++;
    clients.later(what, delayMillis, () -> task.accept(() -> underWay--));
  }

  private void sendInOrder(Topic topic, List<String> runners, Runnable done) {
    Runnable rest = () -> sendInOrder(topic, runners.subList(1, runners.size()), done);
    if (runners.isEmpty()) {
      done.run();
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
    var sending = new Sending(world.scheduler.millis());
    record.messages.put(name, sending);
    clients.<MessageStatus>retryUntilKnown(
        "a message to " + id,
        (lane, done) -> lane.clientService().messages().send(id, mailbox, name, body, 0, done),
        _ -> {
          sending.acknowledgedAt = world.scheduler.millis();
          then.run();
        });
  }

  private void post(String token, String text, Runnable then) {
    var body = LargeChannel.canonical(new Words(text));
    clients.<Receipt>retryUntilKnown(
        "an answer to " + id,
        (lane, done) -> lane.clientService().reply(token, OK, body, done),
        _ -> then.run());
  }

  private void put(String key, String text, Runnable then) {
    put("words", key, new Words(text), then);
  }

  private void put(String channel, String key, Record reply, Runnable then) {
    var tuple = Map.of("channel", channel, "key", key, "tuple", reply);
    record.hasPutAReply = true;
    transact(Map.of("put", List.of(tuple)), then);
  }

  private void transact(Object change, Runnable then) {
    var name = script.key() + "-" + sent++;
    var body = LargeChannel.canonical(change);
    clients.<Status>expectSuccess(
        name, (lane, done) -> lane.clientService().transact(name, body, done), _ -> then.run());
  }

  private Map<String, Object> replacing(String channel, Record old, Record replacement) {
    return Map.of(
        "take", List.of(match(channel, old)), "put", List.of(tuple(channel, replacement)));
  }

  private Map<String, Object> tuple(String channel, Record tuple) {
    return Map.of("channel", channel, "key", script.key(), "tuple", tuple);
  }

  private Map<String, Object> match(String channel, Record tuple) {
    return Map.of("channel", channel, "key", script.key(), "match", tuple);
  }
}
