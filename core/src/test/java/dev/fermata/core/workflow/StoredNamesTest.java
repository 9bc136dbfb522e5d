package dev.fermata.core.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Flow;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each class that a checkpoint can name has a stored name, and no such name ever changes. */
class StoredNamesTest {
  private static final String API = Flow.class.getPackageName();

  private final List<Class<?>> interpreters = new ArrayList<>();
  private final Set<Class<?>> reached = new HashSet<>();

  @Test
  void noStoredNameHasChanged() throws Exception {
    try (var file = StoredNamesTest.class.getResourceAsStream("/stored-names.txt")) {
      var recorded = new String(file.readAllBytes(), UTF_8).lines();

      assertThat(StoredNames.ALL.keySet())
          .containsExactlyInAnyOrderElementsOf(recorded.filter(it -> !it.startsWith("#")).toList());
    }
  }

  /** A checkpoint holds the interpreter's saved parts, and what the API has given to a program. */
  @Test
  void eachClassThatACheckpointCanHoldHasOne() throws Exception {
    findTheInterpretersClasses();
    reach(Interpreter.Bookkeeping.class);
    for (var type : interpreters) {
      if (type.getSimpleName().equals("Saved")
          || Stream.of(type.getInterfaces()).anyMatch(it -> it.getPackageName().equals(API))) {
        reach(type);
      }
    }
    reached.removeIf(type -> !type.isRecord() && !type.isEnum());

    assertThat(reached).contains(RunningFlow.class, Wait.Joining.Quorum.class, Routine.Code.class);
    assertThat(StoredNames.ALL.values()).containsAll(reached).doesNotHaveDuplicates();
  }

  /** Other classes than records and enums are taken apart by {@link Checkpoints}, and not named. */
  private void reach(Type type) {
    switch (type) {
      case ParameterizedType generic -> {
        reach(generic.getRawType());
        Stream.of(generic.getActualTypeArguments()).forEach(this::reach);
      }
      case WildcardType wildcard -> reach(wildcard.getUpperBounds()[0]);
      case GenericArrayType array -> reach(array.getGenericComponentType());
      case Class<?> array when array.isArray() -> reach(array.componentType());
      case Class<?> plain when needsAName(plain) && reached.add(plain) -> {
        if (plain.isRecord()) {
          Stream.of(plain.getRecordComponents()).forEach(it -> reach(it.getGenericType()));
        } else if (plain.isInterface()) {
          interpreters.stream().filter(plain::isAssignableFrom).forEach(this::reach);
        }
      }
      default -> {}
    }
  }

  /** A transaction has no checkpoints. */
  private static boolean needsAName(Class<?> type) {
    return type.getName().startsWith("dev.fermata.")
        && !type.getPackageName().equals(API)
        && type != Transaction.class;
  }

  private void findTheInterpretersClasses() throws Exception {
    var location =
        Path.of(Interpreter.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (Files.isDirectory(location)) {
      findClassesUnder(location);
    } else {
      try (var jar = FileSystems.newFileSystem(location)) {
        findClassesUnder(jar.getPath("/"));
      }
    }
  }

  private void findClassesUnder(Path root) throws Exception {
    var folder = root.resolve(Interpreter.class.getPackageName().replace('.', '/'));
    try (var files = Files.walk(folder)) {
      for (var file : files.map(it -> root.relativize(it).toString()).toList()) {
        if (file.endsWith(".class")) {
          var name = file.replace(".class", "").replace(root.getFileSystem().getSeparator(), ".");
          interpreters.add(Class.forName(name, false, Interpreter.class.getClassLoader()));
        }
      }
    }
  }
}
