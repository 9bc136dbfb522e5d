package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import dev.fermata.verification.known.KnownBug;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The Java client takes, as records, tuples that were written in another language. */
@ExtendWith(Rig.Shared.class)
class TypedTakesIT {
  record Seat(Instant from, Optional<String> note, Set<String> tags) {}

  record Unit() {}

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
  @KnownBug(number = 100, failsWith = "an equal record takes it")
  void aRecordThatWasBuiltTakesAnEqualTuple() {
    var seats = filled("typed-built", Seat.class, SEAT);
    var seat = new Seat(Instant.parse("2027-03-01T12:00:00Z"), Optional.empty(), Set.of("a", "b"));

    assertThat(takes(seats, seat)).as("an equal record takes it").isTrue();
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
