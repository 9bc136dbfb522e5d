package dev.fermata.testkit.values;

import static dev.fermata.testkit.values.NewShop.ITEMS;
import static dev.fermata.testkit.values.NewShop.PARCELS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Copies;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.values.NewShop.Item;
import dev.fermata.testkit.values.NewShop.Maker;
import dev.fermata.testkit.values.NewShop.Parcel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway") // A tuple may have nulls.
class UnknownFieldsTest {
  private static final Item RED = new Item("pen", 3, new Maker("m", "Oslo"), "red");

  private final TestCluster cluster = TestCluster.resumingAtEveryWait(OldShop.class);

  @Test
  void aTupleThatIsPutBackKeepsItsNewFields() {
    work("put back", RED).committed();
    assertThat(cluster.readAll(ITEMS.at("a"))).containsExactly(new Copies<>(RED, 1));
  }

  @Test
  void soDoesOneThatIsPutInsideAnother() {
    work("wrap", RED).committed();
    assertThat(cluster.readAll(PARCELS.at("a"))).containsExactly(new Copies<>(new Parcel(RED), 1));
  }

  @Test
  void tuplesThatLookAlikeToTheOldProgramAreAllKept() {
    var blue = new Item("pen", 3, RED.maker(), "blue");
    var old = new Item("ink", 1, new Maker("n", null), null);
    work("move all", RED, RED, blue, old).committed();

    assertThat(cluster.readAll(ITEMS.at("b")))
        .containsExactlyInAnyOrder(
            new Copies<>(RED, 2), new Copies<>(blue, 1), new Copies<>(old, 1));
  }

  @Test
  void aPartThatIsUnchangedKeepsItsFieldsInAChangedTuple() {
    work("change", new Item("pen", 3, RED.maker(), null)).committed();
    assertThat(cluster.readAll(ITEMS.at("a")))
        .containsExactly(new Copies<>(new Item("pen", 2, RED.maker(), null), 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"change", "duplicate", "replace"})
  void whatMayLoseAFieldIsStopped(String job) {
    var ending = work(job, RED).ending();

    assertThat(ending.getReason()).isEqualTo("unknown-field");
    assertThat(ending.getDetail()).contains("'items' has [colour]", "record Item");
    assertThat(cluster.readAll(ITEMS.at("a"))).containsExactly(new Copies<>(RED, 1));
  }

  @Test
  void aRetiredFieldIsDropped() {
    cluster.put(ITEMS.at("c"), RED);
    work("retire").committed();
    assertThat(cluster.readAll(ITEMS.at("c")))
        .containsExactly(new Copies<>(new Item("pen", 2, RED.maker(), null), 1));
  }

  @Test
  void aDeployWarnsOfFieldsThatEitherProgramLacks() {
    var solo = new SoloCluster(1, 2, _ -> null);

    assertThat(deploy(solo, OldShop.class)).isEmpty();
    assertThat(deploy(solo, NewShop.class))
        .anyMatch(it -> it.matches("Workflows of the earlier .* \\[maker.city] of 'items'.*"));
    assertThat(deploy(solo, OldShop.class))
        .anyMatch(it -> it.matches("This program's .* \\[maker.city] of 'items'.*"));
  }

  private static List<String> deploy(SoloCluster solo, Class<?> program) {
    var jar = Program.pack(List.of(program));
    return solo.<Admin.Deployed>done(then -> solo.lane().admin().deploy(jar, Map.of(), then))
        .warnings();
  }

  private Run work(String job, Item... items) {
    var run = cluster.start("work", new OldShop.Job(job));
    for (var item : items) {
      cluster.put(ITEMS.at("a"), item);
    }
    return run;
  }
}
