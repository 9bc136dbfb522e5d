package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Omittable;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The Java client takes, as records, tuples that were written in another language. */
@ExtendWith(Rig.Shared.class)
class TypedTakesIT {
  record Seat(Instant from, Optional<String> note, Set<String> tags) {}

  record Unit() {}

  record Note(Optional<String> text) {}

  record Twins(@JsonAlias("both") int one, @JsonAlias("both") int other) {}

  record Spans(@JsonAlias("at") Duration from, @JsonAlias("at") Duration to) {}

  sealed interface Payment {}

  record Card(double fee) implements Payment {}

  enum Cabin {
    @JsonAlias("C")
    BUSINESS
  }

  record Ticket(
      List<Payment> paid,
      @JsonAlias("class") Cabin cabin,
      Map<Integer, Duration> waits,
      @Omittable int bags,
      Ticket next) {}

  record Guest(int table, String mail) {
    Guest {
      mail = mail.toLowerCase(Locale.ROOT);
    }
  }

  private static final String SEAT = "{'from': '2027-03-01T12:00:00.000Z', 'tags': ['b', 'a']}";

  private final Http http;
  private final Client client;

  TypedTakesIT(Rig rig) {
    http = rig.http;
    client = Client.of(rig.cluster.urls());
  }

  @AfterEach
  void close() {
    client.close();
  }

  @Test
  void aRecordThatWasReadTakesItsTuple() {
    var seats = filled("typed-read", Seat.class, SEAT);

    assertThat(takes(seats, client.read(seats).getFirst().tuple())).isTrue();
    assertThat(client.read(seats)).isEmpty();
  }

  @Test
  void aRecordThatWasReadIsFoundWhereverItIsPut() {
    var seats = filled("typed-moved", Seat.class, SEAT);
    var sold = Channels.named("typed-sold", Seat.class).at("k");
    var seat = client.read(seats).getFirst().tuple();
    client.transact(
        "typed-copy",
        new Transaction().take(seats, seat, 1).put(seats, seat, 1).put(sold, seat, 1));

    assertThat(takes(sold, seat)).isTrue();
    assertThat(takes(seats, seat)).isTrue();
  }

  @Test
  void aUnitTakesNoTupleThatHasFields() {
    var units = filled("typed-unit", Unit.class, "{'reservedFor': 'ann'}");

    assertThat(takes(units, new Unit())).isFalse();
    assertThat(client.read(Query.of(units)).count(0)).isEqualTo(1);
  }

  @Test
  void aRecordThatWasBuiltTakesAnEqualTuple() {
    var seats = filled("typed-built", Seat.class, SEAT);
    var seat = new Seat(Instant.parse("2027-03-01T12:00:00Z"), Optional.empty(), Set.of("a", "b"));

    assertThat(takes(seats, seat)).as("an equal record takes it").isTrue();
  }

  @Test
  void oneWhoseOutlineIsRefusedSaysThatItCannotCompare() {
    var twins = filled("typed-unspelled", Spans.class, "{'from': 'PT60M', 'to': 'PT60M'}");
    var hour = Duration.ofHours(1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> takes(twins, new Spans(hour, hour)))
        .withMessageContaining("Read the channel");
    var asRead = new Transaction().take(twins, client.read(twins).getFirst().tuple(), 1);
    assertThat(client.transact("typed-unspelled-again", asRead).committed()).isTrue();
  }

  @Test
  void oneThatOnlyItsConstructorMakesEqualSaysSo() {
    var guests = filled("typed-changed", Guest.class, "{'table': 1, 'mail': 'Ann@x.org'}");
    var ann = new Guest(1, "ann@x.org");
    var tooMany = new Transaction().take(guests, ann, 2);
    var other = new Transaction().take(guests, new Guest(1, "bob@x.org"), 1);
    assertThat(client.transact("typed-changed-two", tooMany).reason()).isEqualTo("no-match");
    assertThat(client.transact("typed-changed-bob", other).reason()).isEqualTo("no-match");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> takes(guests, ann))
        .withMessageContainingAll("Ann@x.org", "Read the channel");
    var swap =
        new Transaction()
            .take(guests, client.read(guests).getFirst().tuple(), 1)
            .put(guests.name(), "k", Map.of("table", 1, "mail", "Bob@x.org"), 1);
    assertThat(client.transact("typed-changed-swap", swap).committed()).isTrue();

    // A repeat is judged by what was there when it ran.
    assertThatIllegalArgumentException().isThrownBy(() -> takes(guests, ann));
    assertThat(client.transact("typed-changed-bob", other).reason()).isEqualTo("no-match");
  }

  @Test
  void aUuidIsFoundInEachSpellingThatIsRead() {
    record Voucher(UUID id) {}
    var id = "123E4567-E89B-12D3-A456-426614174000";
    var vouchers = filled("typed-vouchers", Voucher.class, "{'id': '" + id + "'}");

    var other = new Transaction().take(vouchers, new Voucher(new UUID(1, 2)), 1);
    assertThat(client.transact("typed-vouchers-other", other).reason()).isEqualTo("no-match");
    assertThat(takes(vouchers, new Voucher(UUID.fromString(id)))).isTrue();
  }

  @Test
  void oneThatTheNodeFindsIsNotBlamedForTheMissOfAnother() {
    record Party(Set<String> names, Optional<String> note) {
      Party {
        if (names.contains("nobody")) {
          names.remove("nobody");
        }
      }
    }
    var party = new Party(Set.of("ann", "bob"), Optional.empty());
    var kept = filled("typed-kept", Party.class, "{'names': ['bob', 'ann']}");
    var both = new Transaction().take(kept, party, 1).take("typed-none", "k", Map.of(), 1);

    assertThat(client.transact("typed-kept-both", both).reason()).isEqualTo("no-match");
    assertThat(takes(kept, party)).isTrue();

    var pruned = filled("typed-pruned", Party.class, "{'names': ['ann', 'bob', 'nobody']}");
    assertThatIllegalArgumentException().isThrownBy(() -> takes(pruned, party));
  }

  @Test
  void oneThatItsConstructorChangesIsNotBlamedForTheMissOfAnother() {
    var guests = filled("typed-blamed", Guest.class, "{'table': 1, 'mail': 'Ann@x.org'}");
    var both =
        new Transaction()
            .take("typed-none", "k", Map.of(), 1)
            .take(guests, new Guest(1, "ann@x.org"), 1);

    assertThatCode(
            () -> assertThat(client.transact("typed-blamed", both).reason()).isEqualTo("no-match"))
        .doesNotThrowAnyException();
  }

  @Test
  void aReadIsRefusedAtAPositionThatTheClusterDoesNotHave() {
    var read = "{'queries': [{'channel': 'typed-at'}], 'at': '%s'}";
    var term = client.read(Query.of("typed-at")).position().substring(0, 17);

    http.post("/v1/reads", read.formatted("yesterday")).isProblem(400);
    http.post("/v1/reads", read.formatted(term + "7fffffffffffffff")).isProblem(400);
  }

  @Test
  void decimalsThatDifferOnlyInScaleAreReadAsTheyWerePut() {
    record Price(BigDecimal amount) {}
    var prices = Channels.named("typed-scales", Price.class).at("k");
    var cents = new Price(new BigDecimal("10.50"));
    var mills = new Price(new BigDecimal("10.500"));
    client.transact("typed-scales", new Transaction().put(prices, cents, 1).put(prices, mills, 2));

    assertThat(client.read(prices))
        .containsExactlyInAnyOrder(new Copies<>(cents, 1), new Copies<>(mills, 2));
  }

  @Test
  void alsoDeepInsideAndUnderOtherNames() {
    var stored =
        """
        {'paid': [{'type': 'Card', 'fee': 0.10000000000000001, 'extra': 1}], 'class': 'BUSINESS',
         'waits': {'1e1': 'PT60S'}, 'next': {'paid': [], 'cabin': 'C', 'waits': {}}}""";
    var tickets = filled("typed-deep", Ticket.class, stored);
    var next = new Ticket(List.of(), Cabin.BUSINESS, Map.of(), 0, null);
    var waits = Map.of(10, Duration.ofMinutes(1));

    var other = new Ticket(List.of(new Card(0.2)), Cabin.BUSINESS, waits, 0, next);
    var miss = new Transaction().take(tickets, other, 1);
    assertThat(client.transact("typed-deep-miss", miss).committed()).isFalse();
    assertThat(takes(tickets, new Ticket(List.of(new Card(0.1)), Cabin.BUSINESS, waits, 0, next)))
        .isTrue();
  }

  @Test
  void aTransactionIsTheSameWithAndWithoutItsOutlines() {
    var notes = filled("typed-repeat", Note.class, "{}");
    var note = new Note(Optional.empty());
    assertThat(takes(notes, note)).isTrue();

    var untyped = new Transaction().take(notes.name(), notes.key(), note, 1);
    assertThat(client.transact("typed-repeat-take", untyped).committed()).isTrue();
  }

  @Test
  void aTakeGoesWithoutAnOutlineThatTheNodeRefuses() {
    var twins = filled("typed-refused", Twins.class, "{'one': 1, 'other': 2}");

    assertThat(takes(twins, new Twins(1, 2))).isTrue();
  }

  @Test
  void anOutlineThatCouldKeepAShardBusyIsRefused() {
    var body =
        """
        {'take': [{'channel': 'typed-costly', 'key': 'k', 'match': {'a': 1}}],
         'outlines': [{'takes': [0], 'types': [{'kind': 'RECORD', 'parts': [
           {'names': ['x', 'a'], 'type': 0}, {'names': ['y', 'a'], 'type': 0}]}]}]}""";

    http.put("/v1/transactions/typed-costly", body).isProblem(400);
  }

  @Test
  void soIsALargeOneThatVeryManyTakesShare() {
    var parts =
        IntStream.range(0, 100).mapToObj(n -> "{'names': ['%090d'], 'type': 0}".formatted(n));
    var takes =
        Collections.nCopies(1_000, "{'channel': 'typed-shared', 'key': 'k', 'match': {'a': 1}}");
    var body =
        "{'take': %s, 'outlines': [{'takes': %s, 'types': [{'kind': 'RECORD', 'parts': %s}]}]}"
            .formatted(takes, IntStream.range(0, takes.size()).boxed().toList(), parts.toList());

    http.put("/v1/transactions/typed-shared", body).isProblem(400);
  }

  @Test
  void eachOutlineMayHaveItsFullSize() {
    var parts =
        IntStream.range(0, 100).mapToObj(n -> "{'names': ['%090d'], 'type': 0}".formatted(n));
    var types = "[{'kind': 'RECORD', 'parts': %s}]".formatted(parts.toList());
    var takes = Collections.nCopies(2, "{'channel': 'typed-two', 'key': 'k', 'match': {'a': 1}}");
    var body =
        "{'take': %s, 'outlines': [{'takes': [0], 'types': %s}, {'takes': [1], 'types': %s}]}"
            .formatted(takes, types, types);

    assertThat(http.transact("typed-two", body).path("reason").asText()).isEqualTo("no-match");
  }

  @Test
  void aTakeGoesWithoutAnOutlineThatWouldMakeItsRequestTooLarge() {
    var notes = filled("typed-full", Note.class, "{'text': null}");
    var rest =
        "{'take':[{'channel':'typed-full','key':'k','match':{'text':null},'count':1}],'put':[{'channel':'typed-full','key':'p','tuple':{'text':''},'count':1}]}";
    var padding = new Note(Optional.of("x".repeat((1 << 20) - rest.length() - 40)));
    var change =
        new Transaction()
            .take(notes, new Note(Optional.empty()), 1)
            .put("typed-full", "p", padding, 1);

    assertThat(client.transact("typed-full-take", change).running()).isFalse();
  }

  @Test
  void hundredsOfTakesFitInOneTransaction() {
    var seats = Channels.named("typed-many", Seat.class).at("k");
    var puts = new Transaction();
    var takes = new Transaction();
    for (int i = 0; i < 600; i++) {
      var seat = new Seat(Instant.ofEpochSecond(i), Optional.empty(), Set.of());
      puts.put(seats, seat, 1);
      takes.take(seats, seat, 1);
    }
    client.transact("typed-many-put", puts);

    assertThat(client.transact("typed-many-take", takes).committed()).isTrue();
  }

  private <T extends Record> Channel<T> filled(String name, Class<T> type, String tuple) {
    var put = "{'put': [{'channel': '%s', 'key': 'k', 'tuple': %s}]}".formatted(name, tuple);
    http.transact(name + "-put", put);
    return Channels.named(name, type).at("k");
  }

  private <T extends Record> boolean takes(Channel<T> channel, T tuple) {
    var take = new Transaction().take(channel, tuple, 1);
    return client.transact(channel.name() + "-take", take).committed();
  }
}
