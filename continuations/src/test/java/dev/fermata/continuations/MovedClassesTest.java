package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.loader.ClassFiles;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A checkpoint outlives a move of the host's classes, if they keep their stored names. */
class MovedClassesTest {
  interface Before {
    enum Colour {
      RED {}
    }

    record Note(int number, Colour colour) {}
  }

  interface After {
    enum Hue {
      RED
    }

    record Memo(int number, Hue hue) {}
  }

  private final ClassFiles files = ClassFiles.of(Source.compile("", ""));
  private final Suspendable moved =
      load(
          Map.of(
              Before.Note.class.getName(), After.Memo.class,
              Before.Colour.class.getName(), After.Hue.class));

  @Test
  void whatWasSavedUnderJavaNamesIsRestoredAsTheMovedClasses() {
    var note = new Before.Note(7, Before.Colour.RED);
    var values = List.of(note, Before.Note.class, new Before.Note[][] {{note}});
    byte[] checkpoint = load(Map.of()).save(values, HostObjects.NONE);

    var restored = (List<?>) moved.restore(checkpoint, HostObjects.NONE);

    var memo = new After.Memo(7, After.Hue.RED);
    assertThat(restored.toArray())
        .containsExactly(memo, After.Memo.class, new After.Memo[][] {{memo}});
    assertThat(moved.save(restored, HostObjects.NONE)).as("saved again").isEqualTo(checkpoint);
  }

  private Suspendable load(Map<String, Class<?>> names) {
    return Suspendable.load(files, Run.HOST.storing(names));
  }
}
