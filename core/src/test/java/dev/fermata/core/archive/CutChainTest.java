package dev.fermata.core.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The chain of cuts, in a store that lists more than it is asked for. */
class CutChainTest {
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Archive archive = new Archive(new SloppyStore(() -> {}));
  private long cuts;

  @Test
  void theRetentionDeletesNothingOnAListingsWord() {
    IntStream.range(0, 5).forEach(_ -> cut());
    objects.put("cuts/notes.txt", new byte[0]);

    archive.pruneCuts(3);

    assertThat(
            LongStream.rangeClosed(1, 5).filter(it -> objects.containsKey(Archive.nameOfCut(it))))
        .containsExactly(3L, 4L, 5L);
    assertThat(objects).containsKey("cuts/notes.txt");
  }

  @Test
  void theSearchFindsTheLatestFromAnyCut() {
    IntStream.range(0, 70).forEach(_ -> cut());

    for (long known = 1; known <= cuts; known++) {
      assertThat(archive.latestNear(known).getNumber()).isEqualTo(cuts);
      assertThat(archive.latestFrom(archive.cut(known), 5).getNumber())
          .isEqualTo(Math.min(cuts, known + 5));
    }
  }

  @Test
  void aReaderWhoseEveryRequestTakesSeveralCutsStillFences() {
    cut();
    Runnable meanwhile =
        () -> {
          assertThat(cuts).as("the cuts that it has chased").isLessThan(1_000);
          if (!archive.isFenced()) {
            IntStream.range(0, 3).forEach(_ -> cut());
          }
        };
    var distant = new Archive(new SloppyStore(meanwhile));

    assertThat(distant.latest().getNumber()).isPositive();
    assertThat(distant.fenceFor("heir", 0).getNumber()).isEqualTo(cuts + 1);
  }

  private void cut() {
    archive.append(ArchiveCut.newBuilder().setNumber(++cuts).build());
  }

  private final class SloppyStore implements ObjectStore {
    private final Runnable meanwhile;

    SloppyStore(Runnable meanwhile) {
      this.meanwhile = meanwhile;
    }

    @Override
    public byte[] get(String name) {
      meanwhile.run();
      return objects.get(name);
    }

    @Override
    public Stat stat(String name) {
      return get(name) == null ? null : new Stat(0, "");
    }

    @Override
    public boolean create(String name, byte[] content) {
      return get(name) == null && objects.put(name, content) == null;
    }

    @Override
    public boolean compareAndSet(String name, byte[] expected, byte[] content) {
      throw new AssertionError("an archive's objects never change");
    }

    @Override
    public List<String> list(String folder, String after, int limit) {
      return objects.subMap(folder + "/", folder + "0").keySet().stream()
          .map(it -> it.substring(folder.length() + 1))
          .toList();
    }

    @Override
    public void delete(String name) {
      objects.remove(name);
    }
  }
}
