package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Step;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A save or a copy is refused if the program's code that it needs would change an object. */
class KeyCheckTest {
  private static final String MEMBERS =
      """
      static class Hashed { int calls; public int hashCode() { calls++; return 1; } } \
      static class Compared { int calls; public int hashCode() { return 1; } \
        public boolean equals(Object other) { calls++; return this == other; } } \
      record Tallied(long[] calls) { public final int hashCode() { calls[0]++; return 1; } } \
      record Logged(List<String> log) { public int hashCode() { log.add("x"); return 1; } } \
      static class Failing { int calls; \
        public int hashCode() { if (calls++ > 0) throw new IllegalStateException(); return 1; } } \
      static class Cached { int hash; \
        public int hashCode() { if (hash == 0) hash = 7; return hash; } } \
      static class Counting implements Comparator<Integer> { int calls; \
        public int compare(Integer a, Integer b) { calls++; return a - b; } } \
      record Name(String text) {}\
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new HashSet<>(List.of(new Hashed()))",
        "Map.of(new Hashed(), 1)",
        "Set.of(List.of(new Hashed()))",
        "new HashSet<>(List.of(new Compared(), new Compared()))",
        "Set.of(new Tallied(new long[1]))",
        "Set.of(new Logged(new ArrayList<>()))",
        "new HashSet<>(List.of(new Failing()))",
        "new TreeSet<>(new Counting()).headSet(3)",
        "new TreeMap<Integer, String>(new Counting()).subMap(1, 3).keySet()"
      })
  void anEffectIsRefusedInASaveAndInACopy(String value) {
    var run = Source.start(MEMBERS, "var v = " + value + "; host.take(); return v;");
    var program = Source.load(MEMBERS, "return " + value + ";");
    var original = ((Step.Returned) Run.start(program, "run").finish()).value();

    var ofSave = catchThrowableOfType(UnsavableException.class, run::save);
    var ofCopy =
        catchThrowableOfType(
            UnsavableException.class, () -> program.copy(original, HostObjects.NONE));

    assertThat(ofSave).hasMessageContaining("may only read");
    assertThat(ofSave.hasChangedObjects()).isTrue();
    assertThat(ofCopy).hasMessageContaining("may only read");
  }

  /** Each leaves the result that it has in plain Java, whether it can be saved or not. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "var k = new Hashed(); var v = Set.of(k); var s = Stream.of(1); PAUSE; return k.calls + v.size() + s.count();",
        "var c = new Counting(); var v = new TreeSet<>(c); v.add(1); v.add(2); PAUSE; return c.calls + v.size();",
        "var k = new Hashed(); var v = Map.of(new Name(\"a\"), k); PAUSE; return k.calls + v.size();"
      })
  void aSaveThatNeedsNoSuchCallMakesNone(String body) {
    var inJava = Source.start(MEMBERS, body.replace("PAUSE", "")).finish();
    var run = Source.start(MEMBERS, body.replace("PAUSE", "host.take()"));

    var refusal = catchThrowableOfType(UnsavableException.class, run::save);

    assertThat(refusal == null || !refusal.hasChangedObjects()).isTrue();
    assertThat(inJava).isInstanceOf(Step.Returned.class);
    assertThat(run.finish()).isEqualTo(inJava);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var k = new Cached(); var v = new HashSet<>(List.of(k));",
        "var k = new ArrayList<>(List.of(1)); var v = Set.of(k);",
        "var k = 1; var v = new TreeSet<Integer>((a, b) -> a - b).headSet(2); v.add(k);"
      })
  void codeThatOnlyReadsOrCachesIsSavedAndCopied(String making) {
    var program =
        Source.load(
            MEMBERS,
            making
                + " host.take(); var copy = host.fork(v); return v.contains(k) && copy.size() == 1;");

    var restored = Run.restore(program, Run.start(program, "run").save());

    assertThat(restored.finish()).isEqualTo(new Step.Returned(true));
  }
}
