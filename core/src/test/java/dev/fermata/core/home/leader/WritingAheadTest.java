package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Start;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A save blocks its lane, so idle workflows should be written ahead of it. */
class WritingAheadTest {
  static final class CountingStore implements Store {
    final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    int puts;

    @Override
    public byte @Nullable [] get(byte[] key) {
      return entries.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      puts++;
      entries.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      entries.remove(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      var _ =
          entries.subMap(from, to).entrySet().stream()
              .allMatch(entry -> visitor.visit(entry.getKey(), entry.getValue()));
    }
  }

  private final CountingStore store = new CountingStore();
  private final Home home = new Home(store);

  @Test
  void aSaveWritesOnlyTheWorkflowsThatAreNotIdleYet() {
    for (int second = 0; second < 100; second++) {
      start("w" + second, second * 1_000L);
    }
    assertThat(putsBy(home::save))
        .as("the last one's record, agenda, due time and list entry, and the count of workflows")
        .isEqualTo(5);
  }

  @Test
  void aWorkflowThatIsIdleSeveralTimesIsWrittenAheadOnlyOnce() {
    start("w", 0);
    append("w", 1_000);
    int puts =
        putsBy(
            () -> {
              for (int second = 2; second < 100; second++) {
                append("w", second * 1_000L);
              }
            });
    assertThat(puts).isZero();

    home.save();
    assertThat(revisionIn(new Home(store), "w")).isEqualTo(revisionIn(home, "w"));
  }

  @Test
  void aWorkflowIsWrittenAsItFinishes() {
    start("w", 0);
    home.apply(HomeCommand.newBuilder().setCancel("w").build(), 1);
    assertThat(Objects.requireNonNull(new Home(store).workflows.find("w")).hasEnded()).isTrue();
  }

  private void start(String id, long time) {
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow(id)).build(), time);
  }

  private void append(String id, long time) {
    var append = Append.newBuilder().setWorkflow(id).setNonce(time);
    append.setRevision(revisionIn(home, id));
    home.apply(HomeCommand.newBuilder().setAppend(append).build(), time);
  }

  private static long revisionIn(Home home, String id) {
    return Objects.requireNonNull(home.workflows.find(id)).revision();
  }

  private int putsBy(Runnable work) {
    int before = store.puts;
    work.run();
    return store.puts - before;
  }
}
