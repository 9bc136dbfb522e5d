package dev.fermata.testkit.waits;

import static dev.fermata.testkit.waits.Questions.PRICES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.waits.Questions.Crowd;
import dev.fermata.testkit.waits.Questions.Text;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay keeps a timeout, however many tuples have come after it. */
class LateCrowdTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 31_000})
  void noneGoesToTheWaitThatHadTimedOut(int voters) {
    var cluster = TestCluster.of(Questions.class);
    var gate = cluster.stub(Questions.GATE, Text.class);
    cluster.put(PRICES, new Text("old"));
    var run = cluster.start("hearsACrowd", new Text(""));
    cluster.skip(ofMinutes(11));
    assertThat(cluster.start("votes", new Crowd(voters)).result(Integer.class)).isEqualTo(voters);
    cluster.put(Questions.REPLIES, new Text("yes"));
    var call = gate.next();
    cluster.put(PRICES, new Text("new"));
    cluster.take(PRICES, new Text("old"), 1);
    call.answer(new Text(""));
    cluster.skip(ofMinutes(11));

    assertThat(run.result(String.class)).isEqualTo("late, and " + voters);
  }
}
