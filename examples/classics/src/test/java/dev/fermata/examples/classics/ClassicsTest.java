package dev.fermata.examples.classics;

import static dev.fermata.examples.classics.Pipeline.INBOX;
import static dev.fermata.examples.classics.Pipeline.WORDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Copies;
import dev.fermata.examples.classics.Pipeline.Sentence;
import dev.fermata.examples.classics.Pipeline.Word;
import dev.fermata.testkit.TestCluster;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class ClassicsTest {
  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(BagOfTasks.class, Philosophers.class, Pipeline.class)
          .changingEachMatch();

  @Test
  void workersShareTheBag() {
    var solution =
        cluster
            .start("countPrimes", new BagOfTasks.Problem(100_000, 4))
            .result(BagOfTasks.Solution.class);

    assertThat(solution.primes()).isEqualTo(9_592);
    assertThat(solution.tasksByWorker()).containsExactly(50, 50, 50, 50);
  }

  @Test
  void everyPhilosopherEatsButNeverWithANeighbour() {
    var notes =
        cluster
            .start("dine", new Philosophers.Dinner(5, 6))
            .result(Philosophers.Minutes.class)
            .notes();

    var eating = new HashSet<Integer>();
    int mostAtOnce = 0;
    for (var note : notes) {
      assertThat(eating).doesNotContain((note.seat() + 1) % 5, (note.seat() + 4) % 5);
      assertThat(note.eating() ? eating.add(note.seat()) : eating.remove(note.seat())).isTrue();
      mostAtOnce = Math.max(mostAtOnce, eating.size());
    }
    assertThat(notes).hasSize(5 * 6 * 2);
    assertThat(mostAtOnce).isEqualTo(2);
  }

  @Test
  void thePipelineEmptiesTheInboxIntoWords() {
    cluster.put(INBOX.at("hamlet"), new Sentence("To be or not to be"));
    cluster.put(INBOX.at("hamlet"), new Sentence("Words"), 3);

    var indexed =
        cluster.start("indexWords", new Pipeline.Job("hamlet")).result(Pipeline.Indexed.class);

    assertThat(indexed.words()).isEqualTo(9);
    assertThat(cluster.count(INBOX.at("hamlet"))).isZero();
    assertThat(cluster.readAll(WORDS.at("hamlet")))
        .contains(new Copies<>(new Word("be"), 2), new Copies<>(new Word("words"), 3));
  }

  @Test
  void aStageThatGivesUpLeavesEverythingAsItWas() {
    cluster.put(INBOX.at("hamlet"), new Sentence("The rest is"));
    cluster.put(INBOX.at("hamlet"), new Sentence(" "));

    assertThat(cluster.start("indexWords", new Pipeline.Job("hamlet")).abortReason())
        .isEqualTo("blank-sentence");
    assertThat(cluster.count(INBOX.at("hamlet"))).isEqualTo(2);
    assertThat(cluster.count(WORDS.at("hamlet"))).isZero();
  }
}
