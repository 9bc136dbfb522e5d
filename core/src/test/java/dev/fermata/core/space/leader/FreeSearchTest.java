package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Space;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finds among numbered seats, most of which are reserved. */
class FreeSearchTest {
  private static final ChannelId SEATS = Limits.channel("seats", "hall");
  private static final Pattern ANY = Patterns.any(SEATS);

  private record Held(String workflow, int call, int seat) {}

  private final CountingStore store = new CountingStore();
  private final Space space = new Space(store);
  private final MatchFinder finder =
      new MatchFinder(space, new DeadlineQueue(new VirtualLoop(0)), Budgets.DEFAULT);
  private final Map<Integer, Integer> copies = new LinkedHashMap<>();
  private final List<Held> held = new ArrayList<>();
  private int calls;

  @Test
  void theWorkOfARefusalDoesNotGrowWithTheSeats() {
    sellOut(0, 100);
    long amongFew = workOfALaterLoser();
    sellOut(100, 3_000);

    assertThat(workOfALaterLoser()).isEqualTo(amongFew);
  }

  @Test
  void aSeatThatIsFreedIsFoundWithoutPassingOverTheOthers() {
    sellOut(0, 3_000);
    var _ = workOfALaterLoser();
    release(2_000);
    change(2_500, 1);

    long before = store.work();
    assertThat(free(ANY, "late")).containsExactly(seat(2_000), seat(2_500));
    assertThat(store.work() - before).isLessThan(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 2_000})
  void eachFindsExactlyWhatOthersHaveLeft(int seats) {
    var random = new Random(seats);
    var odd = ANY.toBuilder();
    odd.addConditionsBuilder().addPath("side").setEqual(ByteString.copyFromUtf8("1"));
    sellOut(0, seats);
    for (int step = 0; step < 6_000; step++) {
      int seat = random.nextInt(seats);
      var workflow = "w" + random.nextInt(5);
      switch (random.nextInt(8)) {
        case 0 -> change(seat, 1);
        case 1, 2 -> change(seat, isFreeFor("nobody").test(seat) ? -1 : 0);
        case 3, 4 -> release(random.nextInt(held.size() + 1));
        default -> reserve(workflow, seat);
      }
      if (random.nextInt(1 + seats / 100) == 0) {
        boolean all = random.nextBoolean();
        var expected = isFreeFor(workflow).and(it -> all || it % 2 == 1);
        assertThat(free(all ? ANY : odd.build(), workflow))
            .isEqualTo(
                copies.keySet().stream().filter(expected::test).map(FreeSearchTest::seat).toList());
      }
    }
  }

  private IntPredicate isFreeFor(String workflow) {
    var left = new LinkedHashMap<>(copies);
    held.forEach(it -> left.merge(it.seat, it.workflow.equals(workflow) ? 0 : -1, Integer::sum));
    return seat -> left.getOrDefault(seat, 0) > 0;
  }

  private long workOfALaterLoser() {
    assertThat(free(ANY, "first")).isEmpty();
    long before = store.work();
    var take = Find.newBuilder().setPattern(ANY).setCopies(1).setTaker("late").setWorkflow("late");
    assertThat(finder.find(take.build()).getRows(0).getReserved()).isOne();
    assertThat(free(ANY, "late")).isEmpty();
    return store.work() - before;
  }

  private List<ByteString> free(Pattern pattern, String workflow) {
    var find = Find.newBuilder().setPattern(pattern).setWorkflow(workflow).setFreeOnly(true);
    var tuples = new ArrayList<ByteString>();
    do {
      var page = finder.find(find.build());
      page.getRowsList().forEach(row -> tuples.add(row.getTuple()));
      find.setAfter(page.getNext());
    } while (!find.getAfter().isEmpty());
    return tuples;
  }

  private void sellOut(int from, int until) {
    for (int seat = from; seat < until; seat++) {
      change(seat, 1);
      reserve("w" + seat, seat);
    }
  }

  private void change(int seat, int by) {
    if (by != 0) {
      space.channels.change(SEATS, seat(seat), by, Position.getDefaultInstance());
      copies.merge(seat, by, (had, _) -> had + by == 0 ? null : had + by);
    }
  }

  private void reserve(String workflow, int seat) {
    if (held.stream().anyMatch(it -> it.seat == seat && it.workflow.equals(workflow))) {
      return; // The two tickets would be for one copy.
    }
    var ticket = new Held(workflow, calls++, seat);
    var request = request(ticket);
    request.addRowsBuilder().setTuple(seat(seat)).setCount(1);
    if (space.apply(SpaceCommand.newBuilder().setTicket(request).build(), 0) == Verdict.GRANTED) {
      held.add(ticket);
    }
  }

  private void release(int index) {
    if (index < held.size()) {
      var request = request(held.remove(index));
      var _ = space.apply(SpaceCommand.newBuilder().setTicket(request).build(), 0);
    }
  }

  private static TicketRequest.Builder request(Held ticket) {
    var request = TicketRequest.newBuilder().setMillis(1_000);
    var call = ByteString.copyFromUtf8("c" + ticket.call);
    request.getIdBuilder().setChannel(SEATS).setWorkflow(ticket.workflow).setCall(call);
    return request;
  }

  private static ByteString seat(int number) {
    return ByteString.copyFromUtf8("{\"n\":" + number + ",\"side\":" + number % 2 + "}");
  }
}
