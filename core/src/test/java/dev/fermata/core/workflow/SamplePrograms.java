package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;
import static dev.fermata.core.workflow.SharedTypes.FAIL;
import static dev.fermata.core.workflow.SharedTypes.NEVER;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.SharedTypes.None;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Programs that between them use all of the API, with waits in every kind of place. */
final class SamplePrograms {
  record Address(String city, int floor) {}

  record Person(String name, Address address) {}

  sealed interface Term {}

  record Number(int value) implements Term {}

  record Sum(Term left, Term right) implements Term {}

  static final class Shortage extends RuntimeException {
    final int missing;

    Shortage(int missing) {
      this.missing = missing;
    }
  }

  private SamplePrograms() {}

  @Workflow
  static Object loopsAndLambdas(Flow flow, None none) {
    IntUnaryOperator echo = n -> flow.call(ECHO, new Item(n)).n();
    var squares = new HashMap<String, Integer>();
    for (int i = 3; i > 0; i--) {
      squares.put("n" + i, echo.applyAsInt(i) * echo.applyAsInt(i));
    }
    return squares.values();
  }

  @Workflow
  static Object recursionAndSwitches(Flow flow, None none) {
    return evaluate(
        flow,
        new Sum(new Sum(new Number(1), new Number(2)), new Sum(new Number(3), new Number(4))));
  }

  private static int evaluate(Flow flow, Term term) {
    return switch (term) {
      case Number(var value) -> flow.call(ECHO, new Item(value)).n();
      case Sum(var left, var right) -> {
        var other = flow.fork(branch -> evaluate(branch, left));
        yield evaluate(flow, right) + other.join();
      }
    };
  }

  @Workflow
  static Object catchesAndFinally(Flow flow, None none) {
    var log = new ArrayList<Object>();
    try {
      try {
        flow.call(FAIL, new Item(1));
      } finally {
        log.add(flow.call(ECHO, new Item(2)).n());
      }
    } catch (CallFailed e) {
      flow.sleep(Duration.ofMinutes(1));
      log.add(e.kind() + " " + e.status());
    }
    var failing =
        flow.spawn(
            branch -> {
              branch.put(B, new Item(9));
              throw new Shortage(branch.take(A).n());
            });
    try {
      flow.sleep(Duration.ofMinutes(1));
      failing.join();
    } catch (Shortage e) {
      log.addAll(List.of(flow.count(A), flow.count(B), e.missing));
    }
    return log;
  }

  @Workflow
  static Object forksCopyWhatTheyCapture(Flow flow, None none) {
    var list = new ArrayList<>(List.of(1));
    var child =
        flow.fork(
            branch -> {
              list.add(branch.call(ECHO, new Item(2)).n());
              return list;
            });
    list.add(3);
    child.join().add(4);
    return List.of(list, child.join());
  }

  @Workflow
  static Object patterns(Flow flow, None none) {
    var people = flow.privateChannel(Person.class);
    for (int i = 0; i < 12; i++) {
      flow.put(people, new Person("p" + i, new Address(i % 2 == 0 ? "Oslo" : "Rome", i)));
    }
    return List.of(
        flow.take(people.where("address.city", "Rome")).name(),
        flow.take(people.where("address.city", "Rome")).name(),
        flow.read(people.where("address.floor", Is.above(7)).where("address.city", "Rome")).name(),
        flow.take(people.where(Person::address, new Address("Oslo", 4))).name(),
        flow.count(people.where(Person::name, Is.between("p10", "p2"))),
        flow.tryRead(people.exactly(new Person("p1", new Address("Rome", 1)))).isPresent());
  }

  @Workflow
  static Object countedTakes(Flow flow, None none) {
    flow.put(A, new Item(7));
    return List.of(
        flow.tryTake(A, 99), flow.take(A, 4), flow.tryRead(A, 0), flow.takeAll(A), flow.readAll(A));
  }

  @Workflow
  static Object joinsAndChoices(Flow flow, None none) {
    var inbox = flow.privateChannel(Item.class);
    flow.spawn(branch -> branch.put(inbox, branch.call(ECHO, new Item(5))));
    var any = A.take(2);
    var ones = A.where(Item::n, 1).take(2);
    var joined = flow.await(any.and(ones).and(inbox.take()));
    var chosen = flow.await(B.take().or(A.read().and(A.read())).or(A.take()));
    return List.of(
        joined.all(any), joined.all(ones), joined.get(inbox.take()), chosen.get(A.take()));
  }

  @Workflow
  static Object timeouts(Flow flow, None none) {
    var inbox = flow.privateChannel(Item.class);
    flow.spawn(
        branch -> {
          branch.sleep(Duration.ofSeconds(5));
          branch.put(inbox, new Item(1));
          branch.put(B, new Item(2));
        });
    return List.of(
        flow.take(inbox, Duration.ofSeconds(1)),
        flow.read(B, Duration.ofSeconds(2)),
        flow.take(B, Duration.ofHours(1)),
        flow.await(inbox.take(), Duration.ofHours(1)).isPresent());
  }

  @Workflow
  static Object races(Flow flow, None none) {
    var winners =
        flow.forkEach(
                List.of(40, 20, 0, 10, 30),
                (branch, seconds) -> {
                  branch.put(B, new Item(seconds));
                  branch.sleep(Duration.ofSeconds(seconds));
                  return 100 / seconds;
                })
            .first(2);
    var endless = flow.fork(branch -> branch.call(NEVER, new Item(0)));
    var kept = flow.readAll(B);
    endless.cancel();
    return List.of(winners, kept);
  }

  @Workflow
  static Object workersShareABag(Flow flow, None none) {
    var tasks = flow.privateChannel(Item.class);
    var done = flow.privateChannel(Item.class);
    var workers =
        flow.forkEach(
            List.of(10, 20, 30),
            (worker, tag) -> {
              while (true) {
                int task = worker.take(tasks).n();
                worker.sleep(Duration.ofSeconds(task));
                worker.put(done, new Item(tag + task));
              }
            });
    List.of(3, 1, 2, 5, 4, 6, 7).forEach(task -> flow.put(tasks, new Item(task)));
    var order = new ArrayList<Integer>();
    while (order.size() < 7) {
      order.add(flow.take(done).n());
    }
    workers.cancel();
    return order;
  }

  @Workflow
  static Object timeAndChance(Flow flow, None none) {
    var dice = flow.forkEach(List.of(1, 2), (branch, _) -> branch.random(1L << 50)).join();
    return List.of(flow.now(), dice.get(0).equals(dice.get(1)), flow.random(1));
  }
}
