package dev.fermata.testkit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import java.time.Duration;
import java.util.TreeSet;

/** What the versions of a shop's program share. Each gives its own text for a charge. */
final class Orders {
  record Order(String way, int lines) {}

  record Plan(int number) {}

  @SkipsMalformed
  record SmallPlan(int number) {
    SmallPlan {
      if (number > 9) {
        throw new IllegalArgumentException("too large");
      }
    }
  }

  record Charge(String text, long reference) {}

  record Filed(@Http.Header("Location") String place) {}

  static final Channels<Plan> PLANS = Channels.named("plans", Plan.class);
  static final Channels<Plan> GO = Channels.named("go", Plan.class).asStock();
  static final Operation<Charge, Charge> CHARGE = Operation.of("bank", "charge", Charge.class);
  static final Operation<Charge, Charge> APPROVE =
      Operation.<Charge, Charge>of("boss", "approve", Charge.class).keyed().onCancel("withdraw");

  static final Operation<Charge, Charge> REVIEW = Operation.of("boss", "review", Charge.class);

  private Orders() {}

  static void run(Flow flow, Order order, String text) {
    boolean isOld = text.equals("old");
    switch (order.way()) {
      case "draws" -> draws(flow, order.lines(), isOld);
      case "quotes" -> {
        var plan = flow.read(PLANS.at("k")).number();
        flow.call(isOld ? CHARGE : CHARGE.<Charge>question(), new Charge("", plan));
      }
      case "skips" -> {
        if (flow.read(PLANS.at("k")).number() != 1) {
          flow.call(CHARGE, new Charge(text, 0));
        }
      }
      case "stumbles" -> {
        boolean stumbles = flow.read(PLANS.at("k")).number() == 1 && isOld;
        if (stumbles) {
          throw new IllegalStateException("a bug");
        }
        flow.sleep(Duration.ofHours(1));
      }
      case "cancels" -> cancels(flow, text);
      case "asks" -> asks(flow, text);
      case "waits" ->
          flow.call(APPROVE.within(Duration.ofMinutes(isOld ? 1 : 60)), new Charge("", 0));
      case "discounts" -> {
        int plan = flow.read(PLANS.at("k")).number();
        flow.label("plan", "" + plan); // So a new plan has it retried.
        var price = plan == 0 ? "old" : text;
        flow.fork(branch -> branch.call(APPROVE, new Charge(price, 0)));
      }
      case "reads" -> {
        flow.fork(branch -> branch.take(GO.at("never")));
        flow.call(APPROVE, new Charge("", 0));
        if (!isOld) {
          throw new IllegalStateException("a new bug");
        }
      }
      case "tries" -> {
        var _ = isOld ? flow.tryTake(GO.at("never")) : flow.take(GO.at("never"));
      }
      case "sums" -> {
        var _ =
            isOld
                ? flow.takeAll(Channels.named("plans", SmallPlan.class).at("k"))
                : flow.takeAll(PLANS.at("k"));
      }
      case "checks", "checksKeyed" -> {
        var charge = new Charge("", flow.random(1_000_000_000));
        if (!isOld) {
          flow.read(PLANS.asStock().at("later"));
        }
        flow.call(order.way().equals("checks") ? CHARGE : APPROVE, charge);
      }
      case "sends", "sendsKeyed" -> {
        var send = order.way().equals("sends") ? CHARGE : CHARGE.keyed();
        flow.call(isOld ? send : send.<Charge>acceptedIsAnswer(), new Charge("", 0));
      }
      case "hurries" -> {
        var timeout = Duration.ofHours(1 + flow.read(PLANS.at("k")).number());
        flow.fork(branch -> branch.call(APPROVE.within(timeout), new Charge("", 0)));
      }
      case "files" -> {
        if (isOld) {
          flow.call(CHARGE, new Charge("", 0));
        } else {
          var filed = flow.call(Operation.of("bank", "charge", Filed.class), new Charge("", 0));
          flow.put(PLANS.at(filed.place()), new Plan(0));
        }
      }
      case "pairs" -> {
        flow.put(PLANS.at("k"), new Plan(1));
        var _ =
            isOld
                ? flow.tryMatch(pair(Channels.named("plans", SmallPlan.class).at("k")))
                : flow.tryMatch(pair(PLANS.at("k")));
      }
      case "revives", "revivesReading", "revivesCalling" -> revives(flow, isOld, order.way());
      case "forks" -> flow.fork(branch -> checked(branch.read(PLANS.at("k")).number(), isOld));
      case "forksACall" ->
          flow.fork(branch -> checked(branch.call(CHARGE, new Charge("", 0)).reference(), isOld));
      case "races" -> races(flow);
      case "fails" -> fails(flow, isOld);
      case "ships" -> {
        flow.put(PLANS.at("own"), new Plan(10));
        flow.tryTake(Channels.named("plans", SmallPlan.class).at("own"), 1);
        Channel<?> plans = isOld ? PLANS.at("k") : Channels.named("plans", SmallPlan.class).at("k");
        var _ = flow.tryTake(plans, 1);
      }
      default -> loops(flow);
    }
    flow.take(GO.at("k"));
  }

  /** Two tuples of one channel, by patterns that overlap. */
  private static Match pair(Channel<?> plans) {
    return plans.take().and(plans.where("number", Is.between(0, 99)).take());
  }

  /** The charge's branch hears nothing of the plan, though a rewind runs it again. */
  private static void draws(Flow flow, int lines, boolean isOld) {
    var start = flow.privateChannel(Plan.class);
    var charge = flow.spawn(branch -> drawAndCharge(branch, start, lines));
    flow.spawn(
        branch -> {
          // The new code's branches have other pasts.
          branch.put(start, new Plan(0));
          if (!isOld) {
            branch.put(start, new Plan(0));
          }
        });
    flow.label("plan", "" + flow.read(PLANS.at("k")).number()); // So a new plan has it retried.
    charge.join();
  }

  private static void drawAndCharge(Flow flow, Channel<Plan> start, int lines) {
    flow.take(start);
    flow.sleep(Duration.ofSeconds(1));
    var charge = new Charge(flow.now().toString(), flow.random(1_000_000_000));
    var own = flow.privateChannel(Plan.class);
    for (int line = 0; line < lines; line++) {
      flow.put(own, new Plan(line));
      flow.take(own);
    }
    flow.call(CHARGE, charge);
  }

  private static void cancels(Flow flow, String text) {
    int plan = flow.read(PLANS.at("k")).number();
    var charge = flow.fork(branch -> branch.call(CHARGE, new Charge(text, 0)));
    if (plan == 0) {
      flow.sleep(Duration.ofSeconds(1));
      charge.cancel();
      return;
    }
    try {
      charge.join();
    } catch (CallFailed _) {
      flow.put(PLANS.at("ask the bank"), new Plan(plan));
    }
  }

  private static long checked(long number, boolean isOld) {
    if (number > 0 || !isOld) {
      throw new IllegalStateException("a bad number");
    }
    return number;
  }

  /** Only the old code cancels the charge. */
  private static void revives(Flow flow, boolean isOld, String way) {
    var charge = flow.fork(branch -> branch.call(CHARGE, new Charge("", 0)));
    if (way.endsWith("Calling")) {
      flow.call(APPROVE, new Charge("first", 0));
    } else {
      flow.sleep(Duration.ofSeconds(1));
    }
    if (isOld) {
      charge.cancel();
    }
    if (way.endsWith("Reading")) {
      flow.read(GO.at("k"));
    } else if (way.endsWith("Calling")) {
      flow.call(REVIEW, new Charge("", 0));
    } else {
      flow.sleep(Duration.ofMinutes(1));
    }
    if (!isOld) {
      charge.join();
    }
  }

  /** The charge loses to the approval. After a rewind it is lost during the review. */
  private static void races(Flow flow) {
    int plan = flow.read(PLANS.at("k")).number();
    var charge = flow.fork(branch -> branch.call(CHARGE, new Charge("", 0)));
    if (plan > 0) {
      flow.call(REVIEW.<Charge>question(), new Charge("", 0));
    }
    flow.call(APPROVE, new Charge("first", 0));
    charge.cancel();
  }

  /** A bug cancels the charge, and the root has not yet joined the branch that has failed. */
  private static void fails(Flow flow, boolean isOld) {
    var part =
        flow.fork(
            branch -> {
              var charge = branch.fork(child -> child.call(CHARGE, new Charge("", 0)));
              branch.sleep(Duration.ofSeconds(1));
              if (isOld) {
                throw new IllegalStateException("a bug");
              }
              return charge.join();
            });
    flow.sleep(Duration.ofMinutes(1));
    part.join();
  }

  private static void asks(Flow flow, String text) {
    var approval = flow.fork(branch -> branch.call(APPROVE, new Charge(text, 0)));
    flow.call(CHARGE, new Charge(text, 0));
    approval.join();
  }

  private static void loops(Flow flow) {
    var due = new TreeSet<Integer>();
    for (var each : flow.takeAll(PLANS.at("k"))) {
      due.add(each.tuple().number());
    }
    for (int number : due) {
      var text = String.valueOf(number);
      if (!flow.call(CHARGE, new Charge(text, flow.random(1_000_000_000))).text().equals(text)) {
        throw flow.abort("wrong-receipt");
      }
    }
  }
}
