package dev.fermata.testkit.rules;

import dev.fermata.api.Channel;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Shop.Text;
import java.time.Duration;

/** A cluster with the services of the {@link Shop}, for a test that runs on each kind of worker. */
abstract class OnEachWorker {
  final TestCluster cluster;
  final Stub<Text, Text> quotes;
  final Stub<Text, Text> told;

  OnEachWorker(Workers workers, Class<?> program) {
    cluster = workers.cluster(program);
    quotes = cluster.stub(Shop.QUOTE, Text.class);
    told = cluster.stub(Shop.TELL, Text.class);
  }

  /** Starts a workflow, and lets it get to its first wait. */
  Run start(String type, String input) {
    var run = cluster.start(type, new Text(input));
    cluster.skip(Duration.ofMillis(500));
    return run;
  }

  Run start(String type) {
    return start(type, "");
  }

  void pass(int seconds) {
    cluster.skip(Duration.ofSeconds(seconds));
  }

  long millis() {
    return cluster.now().toEpochMilli();
  }

  <T extends Record> void replace(Channel<T> channel, T old, T changed) {
    cluster.put(channel, changed);
    cluster.take(channel, old, 1);
  }
}
