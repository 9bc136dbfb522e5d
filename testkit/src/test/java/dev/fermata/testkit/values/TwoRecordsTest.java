package dev.fermata.testkit.values;

import static dev.fermata.testkit.values.TwoRecords.ANN;
import static dev.fermata.testkit.values.TwoRecords.CUSTOMERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every record sees a staged tuple as it will be committed, or the workflow commits nothing. */
class TwoRecordsTest {
  private final TestCluster cluster = TestCluster.resumingAtEveryWait(TwoRecords.class);

  @ParameterizedTest
  @ValueSource(strings = {"read", "again and again", "cancelled"})
  void aWideRecordSeesTheFieldThatANarrowOnePutBack(String job) {
    assertThat(work(job).result(String.class)).isEqualTo(ANN.email());
    assertThat(cluster.readAll(CUSTOMERS.at("here"))).containsExactly(new Copies<>(ANN, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"move in full", "staged"})
  void theFieldArrivesWhicheverRecordMovesIt(String job) {
    work(job).committed();
    assertThat(cluster.readAll(CUSTOMERS.at("there"))).containsExactly(new Copies<>(ANN, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "staged and changed",
        "twice",
        "look too early",
        "wait too early",
        "replace a look-alike",
        "replace a look-alike inside another",
        "put inside a look-alike elsewhere",
        "look before the take"
      })
  void whatMayLoseOrHideTheFieldIsStopped(String job) {
    assertThat(work(job).ending().getReason()).isEqualTo("unknown-field");
    assertThat(cluster.readAll(CUSTOMERS.at("here"))).containsExactly(new Copies<>(ANN, 1));
  }

  private Run work(String job) {
    cluster.put(CUSTOMERS.at("here"), ANN);
    cluster.put(TwoRecords.SUMMARIES.at("bare"), new TwoRecords.Summary("ann"));
    var letters = Channels.named("letters", TwoRecords.Letter.class).at("");
    cluster.put(letters, new TwoRecords.Letter(1, new TwoRecords.Summary("ann")));
    return cluster.start("work", new TwoRecords.Job(job));
  }
}
