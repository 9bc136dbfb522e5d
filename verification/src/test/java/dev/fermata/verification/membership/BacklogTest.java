package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Patterns;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Waiting must cost so little that a backlog cannot feed itself. All times are virtual. */
class BacklogTest {
  private static final int TRANSFERS = 3_000;
  private static final int TILLS = 3;
  private static final long MICROS_PER_TASK = 1_000;
  private static final long CLIENT_TIMEOUT_MILLIS = 12_000;

  private final Fleet fleet = Fleet.founded(1, 3, 8, 3);
  private final Set<String> ended = new HashSet<>();

  @Test
  void starvedLanesWorkOffTransfersAmongNearlyEmptyTills() {
    for (int till = 0; till < TILLS; till++) {
      transact("opening" + till, "{%s}".formatted(put(till, 50)));
    }
    fleet.awaitThat("the tills are open", () -> ended.size() == TILLS);
    ended.clear();
    for (var machine : fleet.machines.values()) {
      machine.process.loops().forEach(loop -> loop.slowDown(MICROS_PER_TASK));
    }

    for (int i = 0; i < TRANSFERS; i++) {
      var id = "transfer" + i;
      fleet.scheduler.after(i, () -> transfer(id));
    }
    keepReading();
    fleet.scheduler.runUntil(() -> ended.size() == TRANSFERS, 300_000);

    assertThat(ended.size()).isEqualTo(TRANSFERS);
  }

  private void transfer(String id) {
    int from = fleet.random.nextInt(TILLS);
    int to = (from + fleet.random.nextInt(1, TILLS)) % TILLS;
    int coins = fleet.random.nextInt(1, 10);
    var take = "'take':[{'channel':'coins','key':'till%d','count':%d}]".formatted(from, coins);
    transact(id, "{%s,%s}".formatted(take, put(to, coins)));
  }

  private static String put(int till, int coins) {
    return "'put':[{'channel':'coins','key':'till%d','tuple':{},'count':%d}]"
        .formatted(till, coins);
  }

  /** Asks again a second after each refusal or timeout. */
  private void transact(String id, String body) {
    var over = new AtomicBoolean();
    Runnable again =
        () -> {
          if (!over.getAndSet(true) && !ended.contains(id)) {
            fleet.scheduler.after(1_000, () -> transact(id, body));
          }
        };
    fleet.scheduler.after(CLIENT_TIMEOUT_MILLIS, again);
    visit(
        clientService ->
            clientService.transact(
                id,
                ByteString.copyFromUtf8(body.replace('\'', '"')),
                outcome -> {
                  if (outcome instanceof Outcome.Done) {
                    ended.add(id);
                  }
                  again.run();
                }));
  }

  private void keepReading() {
    var till = ChannelId.newBuilder().setName("coins").setKey("till" + fleet.random.nextInt(TILLS));
    var coins = Patterns.exactly(till.build(), ByteString.copyFromUtf8("{}"));
    var query = Query.newBuilder().setPattern(coins).build();
    visit(clientService -> clientService.read(List.of(query), 1, null, _ -> {}));
    fleet.scheduler.after(33, this::keepReading);
  }

  private void visit(Consumer<ClientService> request) {
    var node = fleet.node("n" + fleet.random.nextInt(1, 4));
    int lane = fleet.random.nextInt(node.loops().size());
    node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService()));
  }
}
