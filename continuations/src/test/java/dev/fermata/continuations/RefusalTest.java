package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.loader.ProgramRefusedException;
import dev.fermata.continuations.runtime.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A bad program is told the file, the line and what to do instead, as early as that can be known.
 */
class RefusalTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return System.currentTimeMillis();                          | flow for the time
          return java.time.Instant.now();                             | flow for the time
          Supplier<Object> s = java.time.LocalDate::now; return s;    | flow for the time
          return new Date();                                          | flow for the time
          Thread.sleep(5);                                            | let it sleep
          return Math.random();                                       | random number
          return new Random(1).nextInt();                             | random number
          return UUID.randomUUID();                                   | random number
          Collections.shuffle(new ArrayList<>());                     | random number
          new Thread(() -> {}).start();                               | Fork a branch
          return List.of(1).parallelStream().count();                 | Fork a branch
          return Stream.of(1).collect(Collectors.toConcurrentMap(x -> x, x -> x)); | Fork a branch
          synchronized (host) { host.take(); }                        | synchronized is not allowed
          System.out.println("hello");                                | Call a service
          return new ProcessBuilder("true");                          | Call a service
          new Exception().printStackTrace();                          | Call a service
          return Sample.class.getMethods();                           | reflection
          return Class.forName("Sample");                             | reflection
          return System.identityHashCode(host);                       | give the object an id
          return System.getenv("HOME");                               | depends on the machine
          return java.time.ZoneId.systemDefault();                    | depends on the machine
          return new LinkedHashMap<>(4, 1f, true);                    | Access order
          return new BitSet(100).size();                              | Ask for its length
          return new StringBuilder().capacity();                      | Ask for its length
          return new ArrayList<Long>() {{ add(1L); }};                | Keep one in a field
          return org.objectweb.asm.Type.INT_TYPE;                     | neither in the program
          return Stream.of(1).map(x -> host.take()).toList();         | beneath java.util.stream.Stream.map
          List.of(1).forEach(x -> run2(host));                        | Use a plain loop
          return Optional.of(1L).orElseGet(host::take);               | beneath java.util.Optional
          return new Object() { long first = host.take(); };          | pass the result to the constructor
          """)
  void aStatementIsRefusedAtLoad(String statement, String advice) {
    assertThatThrownBy(() -> Source.load("static void run2(ToyHost d) { d.take(); }", statement))
        .isInstanceOf(ProgramRefusedException.class)
        .hasMessageStartingWith("Sample.java:4: ")
        .hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static long counter = 5;                                    | Make it final
          static final List<Long> SEEN = new ArrayList<>(); static void see() { SEEN.add(1L); } | SEEN holds a java.util.ArrayList
          static final int[] TABLE = {1}; static void set() { var t = TABLE; t[0]++; } | TABLE holds a int[]
          static final int[] TABLE = {1}; static Object leak() { return TABLE; } | TABLE holds a int[]
          static final int[][] ROWS = {{1}}; static void set() { ROWS[0][0] = 2; } | ROWS holds a int[][]
          static final Set<Long> KEYS = new TreeSet<>(); static void cut() { KEYS.iterator().remove(); } | KEYS holds
          static final Map<Long, Object> DEEP = new HashMap<>(Map.of(1L, new int[1])); | DEEP holds a int[]
          static final Object DEEP = Map.of(1, List.of(new StringBuilder())); | java.lang.StringBuilder
          static final Set<Long> S = new TreeSet<>(), VIEW = Collections.unmodifiableSet(S); static void add() { S.add(1L); } | java.util.TreeSet
          enum Tally { ONE; int count; }                              | ONE holds a Sample$Tally
          static final int BROKEN = Integer.parseInt("x");            | NumberFormatException
          static { for (int i = 1; i != 0; i += 2) {} }               | endless loop
          static synchronized void locked() {}                        | synchronized is not allowed
          abstract static class Fake implements ToyHost {}               | cannot implement toy.host.ToyHost
          """)
  void aMemberIsRefusedAtLoad(String member, String advice) {
    assertThatThrownBy(() -> Source.load(member, ""))
        .isInstanceOf(ProgramRefusedException.class)
        .hasMessageContaining("Sample.java:2: ")
        .hasMessageContaining(advice);
  }

  @Test
  void allProblemsAreToldAtOnce() {
    assertThatThrownBy(
            () -> Source.load("static int n = 1;", "return Math.random() + System.nanoTime();"))
        .isInstanceOfSatisfying(
            ProgramRefusedException.class, refusal -> assertThat(refusal.problems()).hasSize(3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Function<Long, Long> f = x -> host.take(); return Stream.of(1L).map(f).toList();
          Function<Long, Long> f = x -> host.take(); return f.andThen(y -> y).apply(1L);
          LongSupplier s = host::take; return new Object() { long first = s.getAsLong(); };
          return "" + new Object() { public String toString() { return "" + host.take(); } };
          Consumer<Long> c = x -> host.take(); try { List.of(1L).forEach(c); } catch (Throwable t) {} finally { return 0; }
          """)
  void aWaitBeneathAForeignFrameHaltsWhetherOrNotItWouldSuspend(String body) {
    Suspendable program = Source.load("", body);
    Step step = Run.start(program, "run").finish();

    assertThat(step)
        .isInstanceOf(Step.Halted.class)
        .hasToString(Run.straight(program, "run").toString());
    assertThat(step.toString()).contains("Sample.java:4: cannot wait beneath");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          var s = new StringTokenizer(","); host.take(); return s;    | a java.util.StringTokenizer.
          var b = new Box(Stream.of(1)); host.take(); return b;       | held by Sample$Box
          var k = new ArrayList<>(); var s = Set.of(k); k.add(1); host.take(); return s; | A key has changed
          var l = new ArrayList<>(List.of(1)); var v = l.subList(0, 1); l.add(2); host.take(); return v; | take the view again
          """)
  void anUnsavableValueFailsTheSaveButNotTheRun(String body, String advice) {
    var run = Source.start("record Box(Object content) {}", body);

    assertThatThrownBy(run::save)
        .isInstanceOf(UnsavableException.class)
        .hasMessageStartingWith("Sample.java:4: cannot save")
        .hasMessageContaining(advice);
    assertThat(run.finish()).isInstanceOf(Step.Returned.class);
  }
}
