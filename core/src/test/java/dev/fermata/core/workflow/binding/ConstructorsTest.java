package dev.fermata.core.workflow.binding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Program;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConstructorsTest {
  private static Class<?> loaded = Void.class;

  /** The loader rewrites constructors, and that is the code which has to be understood. */
  @BeforeAll
  static void load() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Normalizing.class)));
    loaded = program.workflowMethods().getFirst().getParameterTypes()[1];
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "checked",
        "required",
        "copied",
        "sized",
        "name.rank",
        "names.ann.rank",
        "box.item.rank",
        "party.number",
        "party.type",
        "firm"
      })
  void checksAndCopiesChangeNothing(String path) {
    assertThat(Constructors.mayChange(loaded, path)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "clamped",
        "raised",
        "defaulted",
        "filled",
        "filled.unit",
        "pruned",
        "name",
        "name.text",
        "names",
        "names.ann.text",
        "box",
        "box.item.text",
        "party",
        "party.name.text",
        "swapped.low"
      })
  void anythingElseMay(String path) {
    assertThat(Constructors.mayChange(loaded, path)).isTrue();
  }
}
