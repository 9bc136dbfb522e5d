package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays the worker's stories on one node, with the workflows of {@link Orders}. The answers are the
 * worker's appends and calls, and the home's decisions. With {@code -Dstories.rewrite=true} it
 * writes the answers down.
 *
 * <pre>
 * start ID TYPE | cancel ID | status ID
 * respond       the service answers its oldest call
 * sell N        so many items are supplied and bought, without a report
 * failover      the home gets a new leader
 * cached        how many continuations the worker has in memory
 * wait MILLIS
 * </pre>
 */
class WorkerStoriesTest implements Monitor {
  private static final Path STORIES = Path.of("src/test/resources/stories/worker");
  private static final String ANSWER = "  => ";
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");
  private static final long MILLIS_PER_LINE = 50;

  private final List<String> answers = new ArrayList<>();
  private final Queue<Consumer<CallTransport.Result>> calls = new ArrayDeque<>();
  private final SoloCluster cluster =
      new SoloCluster(1, 1, Shard.Settings.DEFAULT.watchedBy(this), _ -> this::onCall);

  static List<Path> stories() throws IOException {
    try (var files = Files.list(STORIES)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("stories")
  void tell(Path story) throws IOException {
    var jar = Program.pack(List.of(Orders.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("service", "http://service"), then));
    cluster.onProposal(this::onProposal);
    var told = new StringBuilder();
    for (var line : Files.readAllLines(story)) {
      answers.clear();
      if (!line.startsWith(ANSWER)) {
        told.append(line).append('\n');
        if (!line.isBlank() && !line.startsWith("#")) {
          play(line);
        }
      }
      answers.forEach(answer -> told.append(ANSWER).append(answer).append('\n'));
    }
    if (Boolean.getBoolean("stories.rewrite")) {
      Files.writeString(story, told);
    }
    assertThat(told.toString()).isEqualTo(Files.readString(story));
  }

  private void play(String line) {
    var words = line.split(" ", -1);
    var clients = cluster.lane().clientService();
    switch (words[0]) {
      case "start" ->
          cluster.<Status>done(then -> clients.start(words[1], words[2], NOTHING, "", then));
      case "cancel" -> cluster.<Status>done(then -> clients.cancel(words[1], then));
      case "status" ->
          answers.add(describe(cluster.<Status>done(then -> clients.status(words[1], 0, then))));
      case "respond" -> calls.remove().accept(new CallTransport.Responded(200, NOTHING));
      case "sell" -> sell(Integer.parseInt(words[1]));
      case "failover" -> cluster.failOver();
      case "cached" -> answers.add(Integer.toString(cluster.lane().workflowsInMemory()));
      case "wait" -> cluster.scheduler().runFor(Long.parseLong(words[1]));
      default -> throw new IllegalArgumentException("a story has no line " + line);
    }
    cluster.scheduler().runFor(MILLIS_PER_LINE);
  }

  private void sell(int items) {
    for (int i = 0; i < items; i++) {
      play("start supply-" + i + " supply");
      play("start buy-" + i + " buy");
      play("respond");
    }
    answers.clear();
  }

  @Override
  public void speculated() {
    answers.add("a read is speculative");
  }

  @Override
  public void speculatedWrongly() {
    answers.add("the speculation was wrong");
  }

  private void onCall(CallTransport.Post post, Consumer<CallTransport.Result> then) {
    answers.add("the service is called");
    calls.add(then);
  }

  private void onProposal(Object proposal) {
    var command = proposal instanceof Command it ? it.getHome() : HomeCommand.getDefaultInstance();
    if (command.hasAppend()) {
      answers.add(command.getAppend().getWorkflow() + " appends: " + describe(command.getAppend()));
    } else if (command.hasDecide()) {
      var decide = command.getDecide();
      answers.add(
          decide.hasConflict() ? "conflict: " + decide.getConflict().getVerdict() : "commit");
    }
  }

  private static String describe(Append append) {
    var parts = new ArrayList<String>();
    if (append.getRewinds() > 0) {
      parts.add("rewound");
    }
    if (append.getResumes() > 0) {
      parts.add("resumed from the journal");
    }
    if (append.getProgress().getIntentsList().stream()
        .anyMatch(it -> it.getKind() != Intent.Kind.MEMO)) {
      parts.add("a call");
    }
    if (append.getParked()) {
      parts.add(append.hasBlocked() ? "parked until the space changes" : "parked");
    }
    if (append.hasEnding()) {
      parts.add(append.getPartsCount() > 0 ? "an attempt to commit" : "its ending");
    }
    return String.join(", ", parts);
  }

  private static String describe(Status status) {
    var ending = status.getEnding();
    var state =
        ending.getCommitted()
            ? ending.getResult().toStringUtf8()
            : "aborted: " + ending.getReason();
    return (status.hasEnding() ? state : "running") + ", rewinds: " + status.getRewinds();
  }
}
