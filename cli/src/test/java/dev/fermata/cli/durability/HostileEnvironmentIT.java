package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on machines with an unusual language, charset and time zone. */
class HostileEnvironmentIT {
  /** Turkish has its own rules of case, and the extension asks for Persian digits. */
  private static final List<String> JVM_FLAGS =
      List.of(
          "-Duser.language=tr",
          "-Duser.country=TR",
          "-Duser.extensions=u-nu-arabext",
          "-Dfile.encoding=ISO-8859-9",
          "-Duser.timezone=Pacific/Chatham");

  private static final String TEXT = "Iİıi ß 十二 ۱۲";

  @Test
  void dataAndAnswersAreTheSameAsAnywhere(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch) {
    var plan = Plan.of(scratch).port(0).shards(1).jvmFlags(JVM_FLAGS);
    try (var cluster = LocalCluster.up(plan.nodeFlags(List.of("--no-jit-warmup")));
        var client = Client.of(cluster.urls())) {
      client.transact(TEXT, new Transaction().put("notes", TEXT, Map.of("text", TEXT), 12));
      cluster.members().forEach(member -> cluster.kill(member.id()));
      cluster.members().forEach(member -> cluster.restart(member.id()));
      cluster.awaitLeaders();

      var take = new Transaction().take("notes", TEXT, Map.of("text", TEXT), 12);
      assertThat(client.transact("take", take).committed()).isTrue();
      var tooLong = new Transaction().put("notes", "k".repeat(12_345), Map.of(), 1);
      assertThatThrownBy(() -> client.transact("refused", tooLong)).hasMessageContaining("12345");
    }
  }

  /** The C library translates "Input/output error", by which a node knows a bad sector. */
  @Test
  void aBadSectorIsRecognizedInGerman(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch)
      throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/share/locale/de/LC_MESSAGES/libc.mo")));
    assumeTrue(Files.exists(Path.of("/usr/share/i18n/locales/de_DE")));
    String locale = scratch.resolve("de_DE.UTF-8").toString();
    var localedef = new ProcessBuilder("localedef", "-i", "de_DE", "-f", "UTF-8", locale);
    assertThat(localedef.start().waitFor()).isZero();
    var german = List.of("env", "LOCPATH=" + scratch, "LC_ALL=de_DE.UTF-8", "LANGUAGE=de");
    var plan = Plan.of(scratch.resolve("cluster")).port(0).shards(1).prefix(german);
    try (var cluster = LocalCluster.up(plan.nodeFlags(List.of("--no-jit-warmup")))) {
      cluster.kill("n1");
      Path view = Path.of(cluster.member("n1").data(), "node", "node");
      Files.delete(view);
      Files.createSymbolicLink(view, Path.of("/proc/self/mem"));
      cluster.restart("n1");
      cluster.awaitLeaders();

      assertThat(cluster.isRunning("n1")).isTrue();
      assertThat(Path.of(cluster.member("n1").log())).content().contains("it cannot be read");
    }
  }
}
