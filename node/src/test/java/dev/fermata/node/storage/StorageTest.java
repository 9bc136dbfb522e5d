package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas on real data folders, which are damaged in the ways that people and disks do it. */
@Timeout(120)
class StorageTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  enum Damage {
    NONE,
    WIPED,
    OLD_COPY,
    OLD_LOG,
    OLD_STATE,
    NO_LOG,
    NO_STATE,
    LOG_TRUNCATED,
    STATE_FILE_MISSING,
    STATE_FILE_GARBLED,
    LOG_FILE_MISSING,
    LOG_FILE_GARBLED,
    NO_CURRENT
  }

  @TempDir Path root;
  private final Map<String, SingleReplica> group = new ConcurrentHashMap<>();
  private int added;

  @AfterEach
  void closeAll() {
    List.copyOf(group.values()).forEach(SingleReplica::close);
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaIsRefilled(Damage damage) throws Exception {
    THREE.forEach(name -> start(name, THREE, true));
    add(100);
    restartOnceFlushed("c", () -> copy(root.resolve("c"), root.resolve("old")));
    add(300);
    restartOnceFlushed("c", () -> inflict(damage, root.resolve("c"), root.resolve("old")));
    add(10);
    await(() -> group.values().stream().allMatch(h -> h.report().proven() && h.keys() == added));
  }

  @Test
  void theMarkProvesACurrentFolderAndNoOther() throws Exception {
    THREE.forEach(name -> start(name, THREE, true));
    add(1);
    restartOnceFlushed("c", () -> copy(root.resolve("c"), root.resolve("old")));
    add(1);
    await(() -> group.get("c").keys() == added);
    closeAll();

    assertThat(startAlone("c").report().proven()).isTrue();
    closeAll();
    inflict(Damage.OLD_COPY, root.resolve("c"), root.resolve("old"));
    assertThat(startAlone("c").report().waitingFor()).contains("older than");
  }

  @Test
  void aFolderIsNoLongerCurrentOnceItsNodeHasRunFromAnother() throws Exception {
    THREE.forEach(name -> start(name, THREE, true));
    add(1);
    closeAll();
    new SingleReplica("c", root.resolve("elsewhere"), group, THREE, false).close();
    assertThat(startAlone("c").report().proven()).isFalse();
  }

  @Test
  void aLoneReplicaKeepsItsData() throws Exception {
    start("a", List.of("a"), true);
    add(50);
    closeAll();
    SingleReplica again = start("a", List.of("a"), false);
    await(again::leads);
    assertThat(again.keys()).isEqualTo(50);
  }

  @Test
  void aFolderServesOneNodeAndKeepsItsRecords() throws IOException {
    try (var storage = Storage.open(root)) {
      storage.write("id", "n1".getBytes(UTF_8));
      assertThatThrownBy(() -> Storage.open(root)).hasMessageContaining("in use");
    }
    try (var storage = Storage.open(root)) {
      assertThat(storage.read("id")).asString(UTF_8).isEqualTo("n1");
      garble(root.resolve("node/id"));
      assertThat(storage.read("id")).isNull();
    }
  }

  private SingleReplica start(String name, List<String> initialMembers, boolean bootstraps) {
    return new SingleReplica(name, root.resolve(name), group, initialMembers, bootstraps);
  }

  private SingleReplica startAlone(String name) throws InterruptedException {
    SingleReplica singleReplica = start(name, THREE, false);
    await(() -> !singleReplica.report().waitingFor().equals("reading its log"));
    return singleReplica;
  }

  private interface Tampering {
    void run() throws IOException;
  }

  private void restartOnceFlushed(String name, Tampering tampering) throws Exception {
    Path state = root.resolve(name).resolve("state");
    List<Path> before = filesEndingIn(".sst", state);
    add(1);
    await(() -> group.get(name).keys() == added && !filesEndingIn(".sst", state).equals(before));
    group.get(name).close();
    tampering.run();
    start(name, THREE, false);
  }

  /** Adding a key twice is harmless, so all are sent again until one leader has taken them. */
  private void add(int count) throws InterruptedException {
    int first = added;
    added += count;
    await(
        () -> group.values().stream().filter(SingleReplica::leads).anyMatch(h -> takes(h, first)));
  }

  private boolean takes(SingleReplica leader, int first) {
    var all = IntStream.range(first, added).mapToObj(i -> leader.add("a rather long key " + i));
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, 2, TimeUnit.SECONDS)
        .join();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static void inflict(Damage damage, Path folder, Path old) throws IOException {
    Path log = folder.resolve("log");
    Path state = folder.resolve("state");
    switch (damage) {
      case NONE -> {}
      case WIPED -> delete(folder);
      case OLD_COPY -> copy(old, folder);
      case OLD_LOG -> copy(old.resolve("log"), log);
      case OLD_STATE -> copy(old.resolve("state"), state);
      case NO_LOG -> delete(log);
      case NO_STATE -> delete(state);
      case LOG_TRUNCATED -> Files.write(filesEndingIn(".log", log).getLast(), new byte[0]);
      case STATE_FILE_MISSING -> Files.delete(filesEndingIn(".sst", state).getFirst());
      case STATE_FILE_GARBLED -> garble(filesEndingIn(".sst", state).getFirst());
      case LOG_FILE_MISSING -> Files.delete(filesEndingIn(".log", log).getFirst());
      case LOG_FILE_GARBLED -> garble(filesEndingIn(".log", log).getLast());
      case NO_CURRENT -> Files.delete(filesEndingIn("CURRENT", state).getFirst());
    }
  }

  private static List<Path> filesEndingIn(String suffix, Path folder) {
    var names = folder.toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .sorted()
        .map(folder::resolve)
        .flatMap(
            it ->
                it.toString().endsWith(suffix) ? Stream.of(it) : filesEndingIn(suffix, it).stream())
        .toList();
  }

  private static void garble(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[7] ^= 1;
    Files.write(file, bytes);
  }

  private static void copy(Path from, Path to) throws IOException {
    delete(to);
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (var files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
