package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.loader.ProgramRefusedException;
import dev.fermata.continuations.runtime.Step;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** Whatever bytes arrive, the loader gives a program or a refusal. */
class JarTest {
  private static final Map<String, byte[]> CLASSES =
      Source.compile(
          "record Pair(long a, String b) {}",
          "LongSupplier s = host::take; try { return new Pair(s.getAsLong(), \"b\").a(); } finally { host.take(); }");

  @Test
  void aJarLoadsAsItsClassesDo() {
    Suspendable program = load(ClassFiles.of(CLASSES).toJar());

    assertThat(program.hash()).isEqualTo(Suspendable.load(ClassFiles.of(CLASSES), Run.HOST).hash());
    assertThat(program.classes())
        .extracting(Class::getName)
        .containsExactly("Sample", "Sample$Pair");
    assertThat(Run.start(program, "run").finish()).isEqualTo(new Step.Returned(11L));
  }

  @Test
  void garbageIsRefused() {
    byte[] jar = ClassFiles.of(CLASSES).toJar();

    assertRefused("not a JAR".getBytes(), "not a JAR at all");
    assertRefused(Arrays.copyOf(jar, 200), "is damaged");
    assertRefused(
        ClassFiles.of(Map.of("A", new byte[] {1, 2, 3})).toJar(), "A.class: is not a class");
    assertRefused(ClassFiles.of(Map.of("A", CLASSES.get("Sample"))).toJar(), "holds another class");
    assertRefused(ClassFiles.of(Map.of("Sample", CLASSES.get("Sample"))).toJar(), "Sample$Pair");
    assertRefused(
        ClassFiles.of(Map.of("A", emptyClass("A", "B"), "B", emptyClass("B", "A"))).toJar(),
        "cannot be loaded");
  }

  @Test
  void aZipBombIsRefused() {
    assertRefused(ClassFiles.of(Map.of("Bomb", new byte[40 << 20])).toJar(), "more than 32 MiB");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"java/lang/Evil", "dev/fermata/continuations/runtime/Frames", "toy/host/ToyHost"})
  void aClassInAReservedPackageIsRefused(String name) {
    assertRefused(
        ClassFiles.of(Map.of(name, emptyClass(name, "java/lang/Object"))).toJar(),
        "belongs to the JDK or the runtime");
  }

  @Test
  void aMethodOfManyWaitsWorksUntilItIsTooLarge() {
    String wait = "sum += host.take();";

    assertThat(Source.start("", "long sum = 0;" + wait.repeat(400) + "return sum;").finish())
        .isInstanceOf(Step.Returned.class);
    assertThatThrownBy(() -> Source.load("", "long sum = 0;" + wait.repeat(2_000) + "return sum;"))
        .hasMessageContaining("the method run is too large. Split it up.");
  }

  @Test
  void aMutatedClassLoadsOrIsRefused() {
    var random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 1_000; trial++) {
      var classes = new TreeMap<>(CLASSES);
      byte[] mutated = classes.get("Sample").clone();
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      classes.put("Sample", mutated);
      try {
        Suspendable.load(ClassFiles.of(classes), Run.HOST);
      } catch (ProgramRefusedException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(300);
  }

  private static byte[] emptyClass(String name, String superclass) {
    var writer = new ClassWriter(0);
    writer.visit(Opcodes.V21, Opcodes.ACC_PUBLIC, name, null, superclass, null);
    return writer.toByteArray();
  }

  private static Suspendable load(byte[] jar) {
    return Suspendable.load(ClassFiles.ofJar(jar), Run.HOST);
  }

  private static void assertRefused(byte[] jar, String reason) {
    assertThatThrownBy(() -> load(jar))
        .isInstanceOf(ProgramRefusedException.class)
        .hasMessageContaining(reason);
  }
}
