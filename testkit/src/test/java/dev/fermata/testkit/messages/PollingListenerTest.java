package dev.fermata.testkit.messages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.messages.Listeners.Habit;
import dev.fermata.testkit.messages.Listeners.Text;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A rewind that changes no call and no reply should need no operator. */
class PollingListenerTest {
  @Test
  void oneThatOnlyPollsGoesOn() {
    assertItGoesOn(new Habit(true, false));
  }

  @Test
  void oneThatOnlyRemindsGoesOn() {
    assertItGoesOn(new Habit(false, true));
  }

  @Test
  void oneThatDoesBothGoesOn() {
    assertItGoesOn(new Habit(true, true));
  }

  private static void assertItGoesOn(Habit habit) {
    var cluster = TestCluster.of(Listeners.class);
    var mail = cluster.stub(Listeners.REMIND, Text.class).answer(it -> it);
    cluster.put(Listeners.PRICES, new Text("old"));
    var run = cluster.start("listen", habit);
    cluster.skip(Duration.ofMinutes(11));
    cluster.skip(Duration.ofMinutes(5));
    run.send(Listeners.NOTES, "1", new Text("a")).reply();
    cluster.put(Listeners.PRICES, new Text("new"));
    cluster.take(Listeners.PRICES, new Text("old"), 1);
    run.send(Listeners.NOTES, "2", new Text("b"));

    assertThat(run.result(String.class)).isEqualTo("new");
    assertThat(mail.requests()).hasSize(habit.reminds() ? 1 : 0);
  }
}
