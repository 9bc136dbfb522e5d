package dev.fermata.continuations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import toy.programs.Language;
import toy.programs.Library;

class CodecTest {
  private static final Suspendable LANGUAGE = Run.load(Language.class);

  @Test
  void everyFlippedBitAndEveryTruncationIsDetected() {
    byte[] checkpoint = Run.start(LANGUAGE, "exceptions").save();
    for (int bit = 0; bit < checkpoint.length * Byte.SIZE; bit++) {
      byte[] damaged = checkpoint.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertDamaged(damaged, "checksum");
    }
    for (int length = 0; length < checkpoint.length; length++) {
      assertDamaged(Arrays.copyOf(checkpoint, length), "checksum");
    }
  }

  @Test
  void aCheckpointOfAnotherProgramIsRefused() {
    assertDamaged(Run.start(Run.load(Library.class), "views").save(), "another program");
  }

  @Test
  void aCheckpointDoesNotGrowWithTheNumberOfWaits() {
    var run = Source.start("", "long sum = 0; while (true) sum += host.take();");
    int first = run.save().length;
    for (int i = 0; i < 400_000; i++) {
      run.resume();
    }
    assertThat(run.save().length).isLessThan(first + 16);
  }

  @Test
  void aForkSharesWhatCannotChangeAndCopiesTheRest() {
    assertThat(
            result(
                "record Order(String id, List<Long> lines) {} record Cart(Order order, List<Long> a, List<Long> b) {}",
                "var order = new Order(\"o\", List.of(1L)); var list = new ArrayList<Long>();"
                    + " var cart = new Cart(order, list, list); Supplier<Cart> captures = () -> cart;"
                    + " Cart copy = host.fork(captures).get(); copy.a().add(5L);"
                    + " return List.of(host.fork(order) == order, copy.order() == order,"
                    + " copy.a() == copy.b(), list.isEmpty());"))
        .isEqualTo(List.of(true, true, true, true));
  }

  @Test
  void aForkOfAnUnsavableValueNamesItsLine() {
    assertThat(
            Source.start("", "return host.fork(List.of(new StringTokenizer(\"\")));")
                .finish()
                .toString())
        .contains("Sample.java:4: cannot save or copy a java.util.StringTokenizer");
  }

  @Test
  void theHostChoosesWhatACopyHoldsForItsObjects() {
    class Handle {}
    var replacement = new Handle();
    var host =
        new HostObjects() {
          @Override
          public Object copy(Object object) {
            return replacement;
          }
        };
    var original = new ArrayList<>(List.of(List.of(new Handle())));

    assertThat(LANGUAGE.copy(original, host)).containsExactly(List.of(replacement));
    assertThat(LANGUAGE.copy(original, HostObjects.NONE)).isEqualTo(original).isNotSameAs(original);
  }

  record Old(String name) {}

  record New(String name, int added) {
    New(String name) {
      this(name, 7);
    }
  }

  @Test
  void aHostsRecordThatHasGainedAComponentIsReadByItsShorterConstructor() {
    var saved = new String(LANGUAGE.save(new Old("kept"), HostObjects.NONE), ISO_8859_1);
    var renamed = saved.replace("CodecTest$Old", "CodecTest$New").getBytes(ISO_8859_1);
    int end = renamed.length - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(renamed, 0, end);
    ByteBuffer.wrap(renamed).putInt(end, (int) checksum.getValue());

    assertThat(LANGUAGE.restore(renamed, HostObjects.NONE)).isEqualTo(new New("kept", 7));
  }

  @Test
  void aRestoredExceptionStillKnowsItsLine() {
    Suspendable program =
        Source.load(
            "static void fail() { throw new IllegalStateException(); }",
            "try { fail(); } finally { host.take(); }");
    var threw = (Step.Threw) Run.restore(program, Run.start(program, "run").save()).finish();

    assertThat(Location.of(threw.exception())).hasToString("Sample.java:2");
  }

  @Test
  void aClassWithoutAPackageIsNotTakenForTheJdksOfTheSameName() {
    var classes =
        Source.compile(
            "",
            "var own = new Stack(); var jdks = new java.util.Stack<Long>(); host.take();"
                + " return own.depth + jdks.size();",
            "class Stack { int depth = 7; }");
    var program = Suspendable.load(ClassFiles.of(classes), Run.HOST);

    assertThat(Run.restore(program, Run.start(program, "run").save()).finish())
        .isEqualTo(new Step.Returned(7));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"java.util.regex.Pattern.compile(\"a(?i)b\")", "Locale.of(\"en\", \"USA\")"})
  void aValueThatWouldComeBackChangedIsNotSaved(String value) {
    var run = Source.start("", "var value = " + value + "; host.take(); return value;");

    assertThatThrownBy(run::save).isInstanceOf(UnsavableException.class);
  }

  @Test
  void hashesAndTextShowNoIdentity() {
    String members = "enum E { A } static class C {} record R(E e, C c, int[] a, Object o) {}";
    String body =
        "var r = new R(E.A, new C(), new int[0], new Object()); String cast = null;"
            + " try { cast = (String) (Object) r; } catch (ClassCastException e) { cast = e.getMessage(); }"
            + " return r.hashCode() + \" \" + List.of(r, E.A).hashCode() + r + cast + \"bob@face\";";

    assertThat(result(members, body))
        .isEqualTo(result(members, body))
        .asString()
        .endsWith("bob@face");
  }

  @Test
  void aMethodReferenceTellsItsName() {
    var functions =
        (List<?>)
            result(
                "record Order(long amount) {}",
                "return List.<Function<Order, Long>>of(Order::amount, order -> 1L);");

    assertThat(functions.getFirst()).hasToString("Sample$Order::amount");
    assertThat(functions.getLast().toString()).doesNotContain("::");
  }

  private static Object result(String members, String body) {
    Step step = Source.start(members, body).finish();
    assertThat(step).isInstanceOf(Step.Returned.class);
    return ((Step.Returned) step).value();
  }

  private static void assertDamaged(byte[] checkpoint, String reason) {
    assertThatThrownBy(() -> Run.restore(LANGUAGE, checkpoint))
        .isInstanceOf(DamagedCheckpointException.class)
        .hasMessageContaining(reason);
  }
}
