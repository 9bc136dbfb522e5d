package dev.fermata.core.tuple;

import static dev.fermata.core.tuple.Namespace.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fermata.core.rpc.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamespaceTest {
  private static final Namespace BUY = Namespace.named("buy");
  private static final Namespace BUYING = Namespace.named("buying");
  private static final List<Namespace> ALL = List.of(DEFAULT, BUY, BUYING);

  @Test
  void aStoredNameBelongsToOneNamespace() {
    for (var namespace : ALL) {
      for (var local : List.of("", "ing", "buying/stock", "\u000e", "\u000f", "a\u000eb\u000f")) {
        var stored = namespace.stored(local);
        assertThat(ALL).filteredOn(it -> it.owns(stored)).containsExactly(namespace);
        assertThat(Namespace.of(stored)).isEqualTo(namespace);
        assertThat(Namespace.localName(stored)).isEqualTo(local);
      }
    }
  }

  @Test
  void theDefaultNamespaceChangesNoName() {
    var name = "stock";
    assertThat(Namespace.named("default").stored(name)).isSameAs(name);
    assertThat(Namespace.localName(name)).isSameAs(name);
  }

  @Test
  void onlyAWordBetweenTheMarksIsAPrefix() {
    for (var name : List.of("\u000e\u000f", "\u000eЖ\u000fb", "\u000ea b\u000f")) {
      assertThat(DEFAULT.stored(name)).isEqualTo(name);
      assertThat(DEFAULT.owns(name)).isTrue();
    }
  }

  /** The shards are those on which earlier releases have stored these keys. */
  @Test
  void aKeyThatLooksLikeAStoredIdIsPlacedByAllOfItsText() {
    var map = new ShardMap(1_000, 1_000);
    assertThat(map.shardOf(BUY.stored("po"))).isEqualTo(161);
    assertThat(map.shardOf("po")).isEqualTo(374);
    assertThat(map.homeOf(BUY.stored("po"))).isEqualTo(374);
  }

  @Test
  void noLocalNamePassesForAStoredOne() {
    for (var namespace : ALL) {
      assertThatIllegalArgumentException().isThrownBy(() -> namespace.stored(BUY.stored("stock")));
    }
  }

  @Test
  void aNamespaceHasAPlainName() {
    for (var name : List.of("", "Buying", "a.b", "a/b", "-a", "a\u000f", "a\n", "a".repeat(64))) {
      assertThatIllegalArgumentException().isThrownBy(() -> Namespace.named(name));
    }
  }

  @Test
  void peopleSeeTheNamespaceOnlyOfWhatIsNotTheirs() {
    var message = "'%s' takes '%s'".formatted(BUY.stored("po-1"), BUYING.stored("stock"));
    assertThat(BUY.readable(message)).isEqualTo("'po-1' takes 'buying/stock'");
    assertThat(DEFAULT.readable(message)).isEqualTo("'buy/po-1' takes 'buying/stock'");
    assertThat(BUY.label("stock")).isEqualTo("default/stock");
  }

  @Test
  void aLabelMeansTheOwnNameIfThereIsOne() {
    var bank = BUY.stored("bank");
    assertThat(DEFAULT.labelled("buy/bank", List.of(bank))).isEqualTo(bank);
    assertThat(DEFAULT.labelled("buy/bank", List.of(bank, "buy/bank"))).isEqualTo("buy/bank");
  }
}
