package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Step;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text shows data as it is and no identity, and a checkpoint is exact or is not taken. */
class ExactnessTest {
  private static final String MEMBERS =
      """
      enum E { A, B, C, D } record R(String s, Object o, int n) {} \
      static class Own { public String toString() { return super.toString() + "!"; } } \
      static class Bag extends AbstractList<Object> { public int size() { return 1; } \
        public Object get(int i) { return new int[0]; } \
        public String toString() { return "bag" + super.toString(); } }\
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          List.of("B@abc.de").toString()                           | [B@abc.de]
          "" + new R("[B@12", new int[0], 1)                       | R[s=[B@12, o=[I, n=1]
          "%s %S".formatted("[I@1", new Object())                  | [I@1 JAVA.LANG.OBJECT
          "" + Map.of("[B@1", Optional.of(new long[0][]))          | {[B@1=Optional[[[J]}
          "" + Map.of(new Object(), 1).keySet()                    | [java.lang.Object]
          Arrays.toString(new Object[] {"[B@1", new byte[0]})      | [[B@1, [B]
          Arrays.deepToString(new Object[][] {{new Object(), new int[1]}}) | [[java.lang.Object, [0]]]
          Objects.toString(new char[0], "")                        | [C
          java.text.MessageFormat.format("{0} {1}", "[B@1", new int[0]) | [B@1 [I
          new java.text.MessageFormat("{0}", Locale.ROOT).format(new Object[] {new int[0]}) | [I
          new AssertionError(new int[0]).getLocalizedMessage()     | [I
          new RuntimeException("[B@1").getMessage()                | [B@1
          new RuntimeException("loader 'program' @1f $$Lambda/0x1f").getMessage() | loader 'program' @1f $$Lambda/0x1f
          "" + new java.time.format.DateTimeFormatterBuilder().appendLiteral("$DefaultValueParser@1f").parseDefaulting(java.time.temporal.ChronoField.YEAR, 1).toFormatter().toString().endsWith("$DefaultValueParser@1f'java.time.format.DateTimeFormatterBuilder$DefaultValueParser") | true
          new Error("TemporalAccessor: {b, a},ISO of type java.time.format.Parsed").getMessage().substring(18, 24) | {b, a}
          new Own().toString()                                     | Sample$Own!
          new Bag().toString()                                     | bag[[I]
          "" + Collections.unmodifiableList(new Bag())             | bag[[I]
          "" + Collections.synchronizedList(new Bag())             | bag[[I]
          "" + Collections.synchronizedCollection(Collections.unmodifiableList(new Bag())) | bag[[I]
          "" + Collections.synchronizedList(Collections.checkedList((List) new Bag(), Object.class)) | bag[[I]
          "" + Collections.synchronizedList(Arrays.asList(new int[1], 2)) | [[I, 2]
          "" + java.util.regex.Pattern.compile("(?<z>.)(?<y>.)(?<x>.)(?<w>.)(?<v>.)").namedGroups() | {z=1, y=2, x=3, w=4, v=5}
          "" + java.time.ZoneId.SHORT_IDS.keySet().stream().limit(4).toList() | [ACT, AET, AGT, ART]
          "" + java.nio.charset.StandardCharsets.UTF_8.aliases()   | [UTF8, unicode-1-1-utf-8]
          """)
  void textIsTheSameInEveryJvmAndKeepsItsData(String expression, String text) {
    assertThat(Source.start(MEMBERS, "return " + expression + ";").finish())
        .isEqualTo(new Step.Returned(text));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (String) (Object) new Own()                    | module of loader 'program' ; java
          (String) (Object) Map.of().keySet()            | class jdk.proxy.$Proxy cannot
          (String) (Object) Collectors.toList().supplier() | Collectors$$Lambda cannot
          java.time.LocalDate.parse("2 3 4 1", java.time.format.DateTimeFormatter.ofPattern("d D Q F")) | {AlignedWeekOfMonth=1, DayOfMonth=2, DayOfYear=3, QuarterOfYear=4}
          """)
  void whatTheJvmWritesIntoAMessageIsTheSameInEveryJvm(String failing, String part) {
    var body =
        "try { return %s; } catch (RuntimeException e) { return host.echo(new Error(e)).getMessage(); }";
    var program = Source.load(MEMBERS, body.formatted(failing));
    byte[] checkpoint = Run.start(program, "run").save();

    var straight = Run.straight(program, "run");
    assertThat(straight).asString().contains(part);
    assertThat(new String(checkpoint, StandardCharsets.ISO_8859_1)).contains(part);
    assertThat(Run.restore(program, checkpoint).finish()).isEqualTo(straight);
  }

  @Test
  void aProgramIsNotJudgedInAJvmThatHasABrokenClass() {
    var members =
        "static { if (true) throw new NoClassDefFoundError(\"Could not initialize class java.a.B\"); }";

    assertThatThrownBy(() -> Source.load(members, ""))
        .isInstanceOf(Error.class)
        .hasMessageContaining("must be restarted");
  }

  @Test
  void aForkCopiesAViewOfASortedSetAsAView() {
    var program =
        Source.load(
            "",
            "SortedSet<Integer> s = new TreeSet<>(List.of(1)); return List.of(s, s.headSet(9));");
    var both = ((Step.Returned) Run.straight(program, "run")).value();

    var copy = (List<?>) program.copy(both, HostObjects.NONE);
    ((Set<?>) copy.getFirst()).clear();
    assertThat((Set<?>) copy.getLast()).isEmpty();
  }

  @Test
  void aCollectionWithItsOwnHashIsNotWalked() {
    var body =
        """
        class Evens extends AbstractSet<Integer> {
          public Iterator<Integer> iterator() { throw new UnsupportedOperationException(); }
          public int size() { return Integer.MAX_VALUE; }
          public int hashCode() { return 2; }
        }
        var sets = new HashSet<Object>();
        return sets.add(new Evens());""";

    assertThat(Source.start(MEMBERS, body).finish()).isEqualTo(new Step.Returned(true));
  }

  /** The JVM's own message describes the rewritten bytecode, and so changes with the loader. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "java.net.URI.create(\"mailto:x\").getHost().length()",
        "new HashMap<String, Object>().get(\"\").toString()",
        "((int[]) null).length",
        "((byte[][]) null)[0][0]",
        "new byte[][] {null}[0][0] = 1",
        "((R) null).n()"
      })
  void theMessageForANullIsAlwaysTheSame(String use) {
    var body =
        """
        try { return %s; } catch (NullPointerException e) {
          var before = e.getMessage() + "|" + new Error(e).getMessage();
          host.take();
          return before + "|" + e.getMessage();
        }""";

    assertThat(Source.start(MEMBERS, body.formatted(use)).finish())
        .isEqualTo(
            new Step.Returned(
                "A value is null|java.lang.NullPointerException: A value is null|A value is null"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Collections.synchronizedList(new Basket())                                  | a basket
      Collections.synchronizedList(new Basket()).subList(0, 1)                    | a part
      Collections.unmodifiableList(new Basket()).subList(0, 1).subList(0, 1)      | a part
      Collections.unmodifiableList(Collections.synchronizedList(new Basket())).subList(0, 1) | a part
      Collections.unmodifiableMap(new Shelf()).keySet()                           | the names
      Collections.synchronizedMap(new Shelf()).entrySet()                         | the names
      Collections.unmodifiableList(List.of(1, new int[0])).subList(1, 2)          | [[I]
      """)
  void aViewAndItsPartsHaveTheTextOfTheProgramsCollection(String view, String text) {
    var members =
        """
        static class Basket extends AbstractList<String> {
          public String get(int i) { return "cello"; }
          public int size() { return 1; }
          public String toString() { return "a basket"; }
          public List<String> subList(int from, int to) {
            return new Basket() { public String toString() { return "a part"; } };
          }
        }
        static class Names<T> extends AbstractSet<T> {
          public Iterator<T> iterator() { return List.<T>of().iterator(); }
          public int size() { return 0; }
          public String toString() { return "the names"; }
        }
        static class Shelf extends AbstractMap<String, String> {
          public Set<String> keySet() { return new Names<>(); }
          public Set<Entry<String, String>> entrySet() { return new Names<>(); }
        }""";

    assertThat(Source.start(members, "return \"\" + " + view + ";").finish())
        .isEqualTo(new Step.Returned(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"E.B", "java.time.DayOfWeek.MONDAY", "java.time.Month.MAY"})
  void aListOfEnumsFindsAnEqualListThatHashesForItself(String constant) {
    var body =
        """
        class One extends AbstractList<Object> {
          public Object get(int i) { return %1$s; }
          public int size() { return 1; }
          public int hashCode() { return 31 + get(0).hashCode(); }
        }
        return new HashSet<>(List.of(List.of(%1$s))).contains(new One());""";

    assertThat(Source.start(MEMBERS, body.formatted(constant)).finish())
        .isEqualTo(new Step.Returned(true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"new Object()", "new int[0]", "java.time.temporal.ChronoField.YEAR", "One.class"})
  void aHashTableFindsEqualCollectionsWhoeverHashesThem(String element) {
    var members =
        """
        static class One extends AbstractList<Object> {
          final Object item;
          One(Object item) { this.item = item; }
          public Object get(int i) { return item; }
          public int size() { return 1; }
          public int hashCode() { return 31 + item.hashCode(); }
        }
        static class Heir extends One {
          Heir(Object item) { super(item); }
          public final int hashCode() { return super.hashCode(); }
        }
        static class Cached extends AbstractSet<Object> {
          final List<Object> items;
          final int hash;
          Cached(Object item) { items = List.of(item); hash = item.hashCode(); }
          public Iterator<Object> iterator() { return items.iterator(); }
          public int size() { return 1; }
          public int hashCode() { return hash; }
        }
        static class Keyed {
          Object key;
          public final int hashCode() { return key.hashCode() ^ 1; }
        }
        static class Pair extends Keyed implements Map.Entry<Object, Object> {
          Pair(Object key) { this.key = key; }
          public Object getKey() { return key; }
          public Object getValue() { return 1; }
          public Object setValue(Object value) { return 1; }
          public boolean equals(Object other) { return Map.entry(key, 1).equals(other); }
        }
        static class Table extends AbstractMap<Object, Object> {
          final Map<Object, Object> all;
          Table(Object key) { all = Map.of(key, 1); }
          public Set<Entry<Object, Object>> entrySet() { return all.entrySet(); }
          public int hashCode() { return all.hashCode(); }
        }""";
    var body =
        """
        Object e = %s;
        List<Object> own = List.of(new Heir(e) {}, new Cached(e), new Pair(e), new Table(e), new One(Set.of(new One(e))));
        List<Object> jdks = List.of(List.of(e), Set.of(e), Map.entry(e, 1), Map.of(e, 1), List.of(Set.of(List.of(e))));
        var ofOwn = new HashSet<>(own);
        var ofJdks = new HashSet<>(jdks);
        host.take();
        return ofOwn.containsAll(jdks) + " " + ofJdks.containsAll(own) + " " + (own.hashCode() == jdks.hashCode())
            + " " + java.util.stream.Stream.concat(own.stream(), jdks.stream()).distinct().count();""";

    endsAlike(members, body.formatted(element), "true true true 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"return List.<Object>of(this).iterator();", "throw new IllegalStateException();"})
  void aKeyThatCannotBeWalkedKeepsItsOwnHash(String iterator) {
    var members =
        """
        static class Odd extends AbstractSet<Object> {
          public Iterator<Object> iterator() { %s }
          public int size() { return 1; }
          public int hashCode() { return 5; }
        }""";
    var body =
        "var k = new Odd(); var v = new HashSet<>(List.of(k)); host.take(); return \"\" + v.contains(k);";

    endsAlike(members.formatted(iterator), body, "true");
  }

  private static void endsAlike(String members, String body, String result) {
    var program = Source.load(members, body);
    assertThat(Run.straight(program, "run")).isEqualTo(new Step.Returned(result));
    var restored = Run.restore(program, Run.start(program, "run").save());
    assertThat(restored.finish()).isEqualTo(new Step.Returned(result));
  }

  @Test
  void theFormattersConstantsHaveTheRootLocale() {
    var body =
        "var f = java.time.format.DateTimeFormatter.ISO_DATE; host.take(); return f.getLocale().toString();";
    var program = Source.load(MEMBERS, body);

    assertThat(Run.straight(program, "run")).isEqualTo(new Step.Returned(""));
  }

  @Test
  void textThatLooksLikeAnIdentityHashIsKept() {
    var program =
        Source.load(MEMBERS, "return \"\" + new R(\"[B@12\", List.of(new int[0], \"[I@1\"), 1);");

    assertThat(Run.straight(program, "run"))
        .isEqualTo(new Step.Returned("R[s=[B@12, o=[[I, [I@1], n=1]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          var v = java.time.LocalDate.MAX; host.take(); return v == java.time.LocalDate.MAX;  | true
          var v = MathContext.DECIMAL64; host.take(); return v == MathContext.DECIMAL64;      | true
          var v = java.time.DayOfWeek.MONDAY.name(); host.take(); return v == java.time.DayOfWeek.MONDAY.name(); | true
          var u = java.net.URI.create("http://a/b"); var v = u.getHost(); host.take(); return v == u.getHost(); | true
          var v = E.class.getCanonicalName(); host.take(); return v == E.class.getCanonicalName(); | true
          try { throw new NullPointerException("Cannot throw exception"); } catch (Exception e) { host.take(); return e.getMessage(); } | Cannot throw exception
          var v = new String("MONDAY"); host.take(); return v == java.time.DayOfWeek.MONDAY.name(); | false
          Object d = new BigDecimal("1.25"); var v = String.valueOf(d); host.take(); return v == d.toString(); | true
          var v = new Integer(5); var w = v; host.take(); return (v == w) + " " + (v == Integer.valueOf(5)); | true false
          var v = new Boolean(true); host.take(); return v == Boolean.TRUE;                   | false
          class L extends AbstractList<E> { int n; public E get(int i) { return E.A; } public int size() { return n; } public int hashCode() { return 5; } } var l = new L(); var v = new HashSet<>(List.of(l)); l.n++; host.take(); return v.contains(l); | true
          var v = new ClassCastException("A$$Lambda/0x1f"); host.take(); return new Error(v).getMessage(); | java.lang.ClassCastException: A$$Lambda/0x1f
          try { return (String) (Object) java.util.function.Function.identity(); } catch (ClassCastException e) { var v = new Error("A$$Lambda/0x1f", e); var w = new Error(e); host.take(); return v.getMessage() + w.getMessage().contains("/0x"); } | A$$Lambda/0x1ffalse
          var v = new java.time.DateTimeException("Unable to obtain X from TemporalAccessor: {b, a},ISO of type java.time.format.Parsed", null); host.take(); return v.getMessage().contains("{b, a}"); | true
          var v = BigDecimal.TWO; host.take(); return v == BigDecimal.TWO;                    | true
          var v = Collections.nCopies(2, 1); host.take(); return v.remove("absent");          | false
          var v = Collections.singleton(1); host.take(); return v.remove(2);                  | false
          var v = Collections.singletonMap(1, 2); host.take(); return v.remove(3) + "" + v;   | null{1=2}
          var v = new StringJoiner("-", "<", ">").add("a").add("b"); host.take(); return v.add("c"); | <a-b-c>
          var v = new StringJoiner("-").add(""); host.take(); return v.add("a");              | -a
          var v = new StringJoiner("-").setEmptyValue("none"); host.take(); host.take(); return v + "" + v.length(); | none4
          var v = new StringJoiner(host.echo("-")); host.fork(v).add("x"); return v.add("a").add("b"); | a-b
          SortedSet<Integer> s = new TreeSet<>(); var v = s.headSet(5); host.take(); s.add(1); return v; | [1]
          Deque<Integer> d = new LinkedList<>(List.of(1, 2)); var v = d.reversed(); host.take(); return v.peek(); | 2
          var v = BigDecimal.valueOf(5); host.take(); return v == BigDecimal.valueOf(5);      | true
          var v = new Exception("a", null); host.take(); try { v.initCause(new Error()); } catch (IllegalStateException e) { return "set"; } | set
          var v = new Exception("a", new Error("b"), false, false) {}; host.take(); v.addSuppressed(new Error()); return v.getSuppressed().length + v.getCause().getMessage(); | 0b
          var v = new Exception("a", null, false, false) {}; var c = host.fork(v); c.addSuppressed(new Error()); return c.getSuppressed().length; | 0
          var a = new Exception("a"); var b = new Exception("b", a, false, true) {}; a.initCause(b); host.echo(b); return b.getCause().getCause() == b; | true
          var v = new Exception() { int n; public Throwable initCause(Throwable t) { n++; return super.initCause(t); } }; v.initCause(new Error()); host.take(); return v.n; | 1
          var q = new ArrayDeque<>(List.of(1, 2, 3)); var i = Collections.unmodifiableCollection(q).iterator(); i.next(); q.add(q.poll()); host.take(); return i.next(); | 2
          var l = new ArrayList<>(List.of(1, 2)); var v = l.subList(1, 2); host.take(); l.ensureCapacity(8); return v.get(0); | 2
          var v = new StringBuffer("a"); host.take(); return v.append(1);                     | a1
          var v = IntStream.of(1, 5).summaryStatistics(); host.take(); v.accept(9); return v.getSum(); | 15
          var s = EnumSet.of(E.A, E.B, E.C); var t = ""; for (E e : s) { t += e; s.remove(e); s.add(E.D); host.take(); } return t + s; | ABC[D]
          var m = new EnumMap<>(Map.of(E.A, 1, E.B, 2)); var t = ""; for (int n : m.values()) { t += n; m.remove(E.A); m.put(E.D, 4); host.take(); } return t; | 124
          var m = new EnumMap<>(Map.of(E.A, 1, E.B, 2)); var i = m.entrySet().iterator(); i.next(); host.take(); i.remove(); return i.next() + "" + m; | B=2{B=2}
          """)
  void aRestoredValueBehavesAsInJava(String body, String result) {
    var program = Source.load(MEMBERS, body);
    var run = Run.start(program, "run");
    while (run.isSuspended()) {
      run = Run.restore(program, run.save());
      run.resume();
    }

    assertThat(((Step.Returned) run.finish()).value()).hasToString(result);
    assertThat(((Step.Returned) Run.straight(program, "run")).value()).hasToString(result);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var k = new ArrayList<>(List.of(1)); var v = new HashSet<>(List.of(List.of(), k)); k.clear();",
        "var v = Map.of().keySet().getClass();",
        "var v = new java.text.ParseException(\"\", 7) {};",
        "var v = java.net.URI.create(\"a/\").relativize(java.net.URI.create(\"a/b:c\"));"
      })
  void whatWouldComeBackChangedIsNotSaved(String making) {
    var run = Source.start(MEMBERS, making + " host.take(); return v;");

    assertThatThrownBy(run::save).isInstanceOf(UnsavableException.class);
  }

  @Test
  void aLoopThatWaitsWithSomethingUnsavableIsObjectedTo() {
    String matcher = "var m = java.util.regex.Pattern.compile(\"a\").matcher(\"aa\");";

    assertThat(Source.load("", matcher + "while (m.find()) host.take();").objections())
        .singleElement()
        .asString()
        .contains("Sample.java:4", "java.util.regex.Matcher");
    assertThat(Source.load("", matcher + "host.take(); return m.find();").objections()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int i = 0; i < 3; i++) if (m.find()) { host.take(); return m.group(); }",
        "switch ((Object) m.group()) { case Integer i -> host.take();"
            + " case String s when s.isEmpty() -> {} default -> {} } return m.find();"
      })
  void aWaitThatCannotRepeatIsNoLoop(String body) {
    String matcher = "var m = java.util.regex.Pattern.compile(\"a\").matcher(\"aa\");";

    assertThat(Source.load("", matcher + body).objections()).isEmpty();
  }
}
