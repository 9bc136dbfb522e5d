package dev.fermata.testkit.replies;

import static dev.fermata.testkit.replies.Workshop.SHELVES;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.replies.Workshop.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import java.util.List;
import org.junit.jupiter.api.Test;

class HarmlessRewindsTest {
  private static final Text OLD = new Text("old");

  private final TestCluster cluster = TestCluster.of(Workshop.class);
  private final Stub<Text, Text> desk = cluster.stub(Workshop.HOLD, Text.class);

  @Test
  void severalTuplesThatAreReplacedAtOnceNeedOneWaiver() {
    var run = start("builds");
    var shelves = List.of("frame", "wheel", run.id());
    for (var shelf : shelves) {
      cluster.skip(ofSeconds(10));
      cluster.put(SHELVES.at(shelf), OLD);
    }
    var held = desk.next();
    replace("price");
    shelves.forEach(this::replace);
    held.answer(OLD);

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(String.class)).isEqualTo("new new new");
  }

  @Test
  void aPrepareThatWasReleasedIsNotMadeAnew() {
    var van = cluster.stub(Workshop.BOOK, Text.class);
    var run = start("booksInVain");
    van.next().answer(OLD);
    run.send(Workshop.BUYER, "1", OLD);
    cluster.skip(ofSeconds(3));
    replace("price");
    desk.next().answer(OLD);

    assertThat(run.result(String.class)).isEqualTo("old");
    assertThat(run.status().getRewinds()).isOne();
    assertThat(van.requests()).hasSize(1);
  }

  @Test
  void aWaitWithNoTimeLeftDoesNotGetTheNextQuestionsReply() {
    var run = start("asksTooLate");
    cluster.skip(ofSeconds(10));
    cluster.put(SHELVES.at(run.id()), OLD);
    cluster.skip(ofSeconds(7_200));

    assertThat(run.result(String.class)).isEqualTo("false true");
  }

  @Test
  void aReadBindsOnlyWhatIsUsedAsOfTheClockReadingsThatTheRunHad() {
    var run = start("honoursAnOffer");
    cluster.skip(ofSeconds(7_200));
    replace("price");
    run.send(Workshop.BUYER, "1", OLD);

    assertThat(run.result(String.class)).isEqualTo("old");
  }

  private Run start(String type) {
    cluster.stub(Workshop.MAIL, Text.class).answer(it -> it);
    cluster.put(SHELVES.at("price"), OLD);
    return cluster.start(type, OLD);
  }

  private void replace(String shelf) {
    cluster.put(SHELVES.at(shelf), new Text("new"));
    cluster.take(SHELVES.at(shelf), OLD, 1);
  }
}
