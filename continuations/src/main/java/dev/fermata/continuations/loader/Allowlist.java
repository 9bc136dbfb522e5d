package dev.fermata.continuations.loader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The part of the JDK that gives the same result everywhere, and advice about the rest. */
final class Allowlist {
  private static final String CLOCK = "Ask the flow for the time, or let it sleep.";
  private static final String CHANCE = "Ask the flow for a random number.";
  private static final String THREADS = "Fork a branch; branches share no memory and need no lock.";
  private static final String OUTSIDE = "Call a service, or put a tuple, to reach the outside.";
  private static final String REFLECTION = "Call the code directly; reflection cannot be checked.";
  private static final String IDENTITY = "It differs between JVMs: give the object an id.";
  private static final String MACHINE = "It depends on the machine: pass the value in instead.";
  private static final String ROOM = "Ask for its length: spare room is not saved.";

  private static final Pattern RESERVED =
      Pattern.compile("(java|javax|jdk|sun|com/sun|dev/fermata/continuations)/.*");

  private static final Pattern ALLOWED =
      Pattern.compile(
          """
          java/lang/(Object|Record|Enum|Class|String|StringBuilder|CharSequence|Appendable|System
            |Boolean|Byte|Short|Character|Integer|Long|Float|Double|Number|Void|Math|StrictMath
            |Comparable|Iterable|Runnable|AutoCloseable|Cloneable|annotation/\\w+)
          |java/io/(Serializable|Closeable)
          |java/nio/charset/(Charset|StandardCharsets)
          |java/math/\\w+
          |java/time/(?!Clock|InstantSource)\\w+
          |java/time/temporal/(?!WeekFields)\\w+
          |java/time/chrono/Chrono(Local|Zoned|Period)\\w*
          |java/time/format/DateTimeFormatter
          |java/util/((Sequenced)?(Collection|Set|Map)|(Sorted|Navigable|Tree|Enum|Hash|LinkedHash)(Set|Map)
            |(Array|Linked)?List|(Priority)?Queue|(Array)?Deque|Stack|BitSet|RandomAccess
            |Map\\$Entry|AbstractMap\\$Simple\\w+|(List)?Iterator|PrimitiveIterator.*
            |Arrays|Collections|Objects|Comparator|Optional\\w*|\\w+SummaryStatistics
            |StringJoiner|UUID|Locale|HexFormat|Base64.*|concurrent/Callable)
          |java/util/(function|regex)/\\w+
          |java/util/stream/(?!StreamSupport).+
          """,
          Pattern.COMMENTS);

  /** Classes of which only a few members are allowed. */
  private static final Map<String, Set<String>> ONLY =
      Map.of(
          "java/lang/System", Set.of("arraycopy"),
          "java/lang/Class",
              Set.of(
                  "getName",
                  "getSimpleName",
                  "isInstance",
                  "cast",
                  "getEnumConstants",
                  "equals",
                  "hashCode",
                  "toString",
                  "desiredAssertionStatus"));

  /** Members refused by name, or by {@code Class.name}, though their class is allowed. */
  private static final Map<String, String> REFUSED = new HashMap<>();

  private record Advice(Pattern classes, String instead) {
    Advice(String classes, String instead) {
      this(Pattern.compile(classes), instead);
    }
  }

  private static final List<Advice> ADVICE =
      List.of(
          new Advice(".*/(Clock|InstantSource|Date|Calendar|Timer)", CLOCK),
          new Advice(".*Random.*", CHANCE),
          new Advice("java/util/concurrent/atomic/.*", "Use a variable, or a field of your own."),
          new Advice("java/lang/Thread.*|java/util/concurrent/.*", THREADS),
          new Advice("java/(n?io|net|sql|util/logging|lang/(Process|Runtime|IO)).*", OUTSIDE),
          new Advice("java/lang/(reflect/|invoke/|Class|StackWalker).*", REFLECTION),
          new Advice("java/util/(Identity|Weak)HashMap|java/lang/ref/.*", IDENTITY),
          new Advice("java/lang/System", MACHINE));

  static {
    refuse(CLOCK, "now dateNow currentTimeMillis nanoTime Thread.sleep");
    refuse(CHANCE, "random randomUUID shuffle probablePrime isProbablePrime nextProbablePrime");
    refuse(THREADS, "wait notify notifyAll parallel parallelStream mapConcurrent");
    refuse(THREADS, "parallelSort parallelSetAll parallelPrefix parallelMultiply");
    refuse(THREADS, "toConcurrentMap groupingByConcurrent");
    refuse(OUTSIDE, "printStackTrace System.out System.err System.in System.exit");
    refuse(IDENTITY, "identityHashCode toIdentityString deepHashCode intern");
    refuse(MACHINE, "systemDefault getDefault setDefault defaultCharset getAvailableZoneIds");
    refuse(MACHINE, "Integer.getInteger Long.getLong Boolean.getBoolean availableCharsets");
    refuse(MACHINE, "ofLocalizedPattern getParsedString getErrorIndex");
    refuse(ROOM, "BitSet.size StringBuilder.capacity Stack.capacity");
  }

  private Allowlist() {}

  /** Whether only the JDK or this module may define a class of this name. */
  static boolean isReserved(String name) {
    return RESERVED.matcher(name).matches();
  }

  /** What to do instead of using this JDK class, if it is not allowed. */
  static Optional<String> against(Class<?> type) {
    String name = type.getName().replace('.', '/');
    return ALLOWED.matcher(name).matches() || Throwable.class.isAssignableFrom(type)
        ? Optional.empty()
        : Optional.of(adviceOn(name));
  }

  /** What to do instead of using this member of a JDK class, if it is not allowed. */
  static Optional<String> against(Class<?> owner, String member, String descriptor) {
    String name = owner.getName().replace('.', '/');
    String advice = REFUSED.getOrDefault(member, REFUSED.get(owner.getSimpleName() + "." + member));
    if (advice != null) {
      return Optional.of(advice);
    }
    if (ONLY.containsKey(name) && !ONLY.get(name).contains(member)) {
      return Optional.of(adviceOn(name));
    }
    if (name.equals("java/util/LinkedHashMap") && descriptor.equals("(IFZ)V")) {
      return Optional.of("Access order cannot be saved: remove a key and put it again.");
    }
    return against(owner);
  }

  private static String adviceOn(String name) {
    return ADVICE.stream()
        .filter(advice -> advice.classes().matcher(name).matches())
        .map(Advice::instead)
        .findFirst()
        .orElse("See docs/allowed-java.md for what is, or do this work in a service.");
  }

  private static void refuse(String instead, String members) {
    Pattern.compile(" ").splitAsStream(members).forEach(member -> REFUSED.put(member, instead));
  }
}
