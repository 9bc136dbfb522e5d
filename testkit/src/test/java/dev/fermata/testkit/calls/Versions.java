package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Program;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.tools.ToolProvider;

/**
 * One workflow, and two versions of its program whose classes have the same names. In their source,
 * {@code [[a|b]]} is {@code a} in the old version and {@code b} in the new.
 */
final class Versions {
  private static final String SOURCE =
      """
      import dev.fermata.api.*;
      import java.time.*;
      public class Desk {
        record Nothing() {}
        record Note(String text) {}
        static final Channel<Note> A = Channels.named("a", Note.class).at("");
        static final Channel<Note> B = Channels.named("b", Note.class).at("");
        static final Operation<Note, Nothing> TELL = Operation.of("desk", "tell", Nothing.class);
        static final Operation<Note, Nothing> HOLD = Operation.of("desk", "hold", Nothing.class);
        static <T> T tell(Flow flow, T news) { flow.call(TELL, new Note("" + news)); return news; }
        static <T> T hold(Flow flow, T kept) { flow.call(HOLD.question(), new Note("")); return kept; }
        %s
        @Workflow(readOnly = %s, pauseOnFailure = %s)
        static String run(Flow flow, Nothing input) { %s }
      }
      """;

  final ScriptedCluster cluster = new ScriptedCluster(1);
  boolean readOnly;
  boolean pausesOnFailure;
  String members = "";

  /** The version that was deployed last. */
  ByteString jar = ByteString.EMPTY;

  private final Path folder;
  private int transactions;

  Versions(Path folder) {
    this.folder = folder;
    cluster.service = post -> ScriptedCluster.status(post.operation().equals("tell") ? 200 : 202);
  }

  /** Runs the old version as far as it gets, and deploys the new. */
  void start(String body) {
    var source = SOURCE.formatted(members, readOnly, pausesOnFailure, body);
    var choice = "\\[\\[(.*?)\\|(.*?)]]";
    deploy(source.replaceAll(choice, "$1"));
    cluster.<Status>done(
        then -> cluster.lane().clientService().start("w", "run", json("{}"), "", then));
    cluster.pass(Duration.ofMinutes(1));
    deploy(source.replaceAll(choice, "$2"));
  }

  void put(String channel, String tuple) {
    transact("{'put': [{'channel': '%s', 'key': '', 'tuple': %s}]}".formatted(channel, tuple));
  }

  void take(String channel) {
    transact("{'take': [{'channel': '%s', 'key': ''}]}".formatted(channel));
  }

  void send(String mailbox, String message) {
    var messages = cluster.lane().clientService().messages();
    cluster.<MessageStatus>done(then -> messages.send("w", mailbox, "m", json(message), 0, then));
    cluster.pass(Duration.ofSeconds(5));
  }

  /** Returns the empty string if the workflow was moved, and else why not. */
  String migrate(boolean allowRepeats) {
    var options = new Migrator.Options(false, allowRepeats);
    List<MigrationResult> results =
        cluster.done(then -> cluster.lane().migrator().migrate(List.of("w"), options, then));
    var result = results.getFirst();
    return result.kind() == MigrationResult.Kind.MIGRATED ? "" : result.toString();
  }

  /** What a migration reads of the workflow. */
  Extracted extract() {
    var extract = Extract.newBuilder().setWorkflow("w").setForMigration(true).build();
    var loop = cluster.scheduler.newLoop();
    var exporter = new HistoryExporter<Extracted>(cluster.lane().router(), loop, extract, _ -> {});
    return cluster.scheduler.await(60_000, exporter::fetch);
  }

  /** Posts an answer to the last call. */
  void post(String answer, Consumer<Outcome<Receipt>> then) {
    var token = cluster.arrivals.getLast().post().replyToken();
    cluster.lane().clientService().reply(token, 200, json(answer), then);
  }

  Outcome<Receipt> post(String answer) {
    return cluster.ask(then -> post(answer, then));
  }

  String finish() {
    assertThat(post("{}")).isInstanceOf(Outcome.Done.class);
    return cluster.result("w");
  }

  /** Expects a pause at what may be a reply to an earlier run, and lets the workflow have that. */
  void waiveTheSeal() {
    cluster.pass(Duration.ofSeconds(5));
    assertThat(cluster.status("w").getPaused().getDetail()).contains(Conflicts.OVER_A_REPLY);
    cluster.<Status>done(
        then -> cluster.lane().clientService().intervene(Intervention.waive("w"), then));
    cluster.pass(Duration.ofSeconds(5));
  }

  void transact(String body) {
    var id = "t" + transactions++;
    cluster.<Status>done(then -> cluster.lane().clientService().transact(id, json(body), then));
    cluster.pass(Duration.ofSeconds(5));
  }

  private void deploy(String source) {
    jar = compile(source);
    var services = Map.of("desk", "http://desk");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, services, then));
  }

  ByteString compile(String source) {
    try {
      var classes = Files.createTempDirectory(folder, "version");
      var file = Files.writeString(classes.resolve("Desk.java"), source).toString();
      var javac = ToolProvider.getSystemJavaCompiler();
      assertThat(javac.run(null, null, null, "-proc:none", file)).isZero();
      try (var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
        return Program.pack(List.of(loader.loadClass("Desk")));
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new AssertionError(e);
    }
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
