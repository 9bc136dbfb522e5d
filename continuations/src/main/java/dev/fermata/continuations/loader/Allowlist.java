package dev.fermata.continuations.loader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.MethodInsnNode;

/** The part of the JDK that gives the same result everywhere, and advice about the rest. */
final class Allowlist {
  private static final String CLOCK = "Ask the flow for the time, or let it sleep.";
  private static final String RANDOM = "Ask the flow for a random number.";
  private static final String THREADS = "Fork a branch; branches share no memory and need no lock.";
  private static final String OUTSIDE = "Call a service, or put a tuple, to reach the outside.";
  private static final String REFLECTION = "Call the code directly; reflection cannot be checked.";
  private static final String IDENTITY = "It differs between JVMs: give the object an id.";
  private static final String MACHINE = "It depends on the machine: pass the value in instead.";
  private static final String ROOM = "Ask for its length: spare room is not saved.";

  private static final Pattern RESERVED =
      Pattern.compile("(java|javax|jdk|sun|com/sun|org/slf4j|dev/fermata/continuations)/.*");

  private static final Pattern ALLOWED =
      Pattern.compile(
          """
          java/lang/(Object|Record|Enum|Class|String|StringBuilder|CharSequence|Appendable|System
            |Boolean|Byte|Short|Character|Integer|Long|Float|Double|Number|Void|Math|StrictMath
            |StringBuffer|StackTraceElement|System\\$Logger.*|Character\\$\\w+|reflect/Array
            |Comparable|Iterable|Runnable|AutoCloseable|Cloneable|annotation/\\w+)
          |java/io/(Serializable|Closeable|(Buffered|String)?Reader|StringWriter|ByteArray(In|Out)putStream)
          |java/nio/(Buffer|ByteBuffer|ByteOrder|CharBuffer)
          |java/net/(IDN|URI|URLEncoder|URLDecoder)
          |java/security/(MessageDigest|Key)|javax/crypto/(Mac|SecretKey|spec/SecretKeySpec)
          |java/util/zip/(CRC32C?|Adler32|Checksum)
          |java/text/(Format|NumberFormat.*|DecimalFormat(Symbols)?|MessageFormat|ParsePosition
            |Normalizer.*|BreakIterator|Collator|CollationKey)
          |org/slf4j/(Logger|LoggerFactory|event/Level|spi/LoggingEventBuilder)
          |java/nio/charset/(Charset|StandardCharsets)
          |java/math/\\w+
          |java/time/(?!Clock|InstantSource)\\w+
          |java/time/temporal/\\w+
          |java/time/chrono/Chrono(Local|Zoned|Period)\\w*
          |java/time/format/(DateTimeFormatter(Builder)?|(Format|Text|Sign|Resolver)Style)
          |java/time/zone/(ZoneRules|ZoneOffsetTransition)
          |java/util/((Sequenced)?(Collection|Set|Map)|(Sorted|Navigable|Tree|Enum|Hash|LinkedHash)(Set|Map)
            |(Array|Linked)?List|(Priority)?Queue|(Array)?Deque|Stack|BitSet|RandomAccess
            |Map\\$Entry|AbstractMap\\$Simple\\w+|(List)?Iterator|PrimitiveIterator.*
            |Arrays|Collections|Objects|Comparator|Optional\\w*|\\w+SummaryStatistics
            |StringJoiner|UUID|Locale(\\$Builder)?|HexFormat|Base64.*|Currency|StringTokenizer|Enumeration
            |Abstract(Collection|(Sequential)?List|Set|Map|Queue)|Spliterator.*
            |concurrent/(Callable|TimeUnit|atomic/Atomic(Integer|Long|Boolean|Reference)))
          |java/util/(function|regex)/\\w+
          |java/util/stream/.+
          """,
          Pattern.COMMENTS);

  private static final Pattern DEFAULT_LOCALE =
      Pattern.compile(
          """
          java/text/\\w+\\.(get\\w*Instance|<init>)\\(\\).*
          |java/text/MessageFormat\\.<init>\\(Ljava/lang/String;\\)V
          |java/util/Currency\\.get(Symbol|DisplayName)\\(\\).*
          """,
          Pattern.COMMENTS);

  /** Calls for reading the JAR's own resources, finding a provider, and filling tables. */
  private static final Pattern WHILE_LOADING =
      Pattern.compile(
          """
          java/lang/(Class|ClassLoader|reflect/Constructor)\\.\\w+|java/lang/System\\.(getProperty|currentTimeMillis)
          |java/lang/ThreadLocal\\.withInitial
          |java/io/(InputStream|Reader|InputStreamReader|Buffered(Reader|InputStream))\\..*
          |java/net/URL\\.openStream|java/util/concurrent/Concurrent\\w*Map\\.(?!newKeySet).*
          """,
          Pattern.COMMENTS);

  private static final Pattern IN_LIBRARY =
      Pattern.compile(
          "java/util/concurrent/Concurrent\\w*Map\\.(get|getOrDefault|containsKey|size|isEmpty)"
              + "|java/lang/ThreadLocal\\.(<init>|get)");

  /** Classes of which only a few members are allowed. */
  private static final Map<String, Set<String>> ONLY =
      Map.of(
          "java/lang/System",
          Set.of("arraycopy", "lineSeparator", "getLogger"),
          "org/slf4j/LoggerFactory",
          Set.of("getLogger"),
          "java/lang/Class",
          Set.of(
              "getName",
              "getSimpleName",
              "isInstance",
              "isAssignableFrom",
              "isArray",
              "isEnum",
              "isInterface",
              "isPrimitive",
              "getComponentType",
              "getCanonicalName",
              "getTypeName",
              "getSuperclass",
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
          new Advice(".*Random.*", RANDOM),
          new Advice("java/util/concurrent/atomic/.*", "Use a variable, or a field of your own."),
          new Advice("java/lang/Thread.*|java/util/concurrent/.*", THREADS),
          new Advice("java/(n?io|net|sql|util/logging|lang/(Process|Runtime|IO)).*", OUTSIDE),
          new Advice("java/lang/(reflect/|invoke/|Class|StackWalker).*", REFLECTION),
          new Advice("java/util/(Identity|Weak)HashMap|java/lang/ref/.*", IDENTITY),
          new Advice("java/lang/System", MACHINE));

  static {
    refuse(CLOCK, "now dateNow currentTimeMillis nanoTime Thread.sleep");
    refuse(RANDOM, "random randomUUID shuffle probablePrime isProbablePrime nextProbablePrime");
    refuse(THREADS, "wait notify notifyAll parallel parallelStream mapConcurrent");
    refuse(THREADS, "parallelSort parallelSetAll parallelPrefix parallelMultiply");
    refuse(THREADS, "toConcurrentMap groupingByConcurrent");
    refuse(OUTSIDE, "printStackTrace System.out System.err System.in System.exit");
    refuse(IDENTITY, "identityHashCode toIdentityString deepHashCode intern");
    refuse(MACHINE, "systemDefault getDefault setDefault defaultCharset getAvailableZoneIds");
    refuse(MACHINE, "Integer.getInteger Long.getLong Boolean.getBoolean availableCharsets");
    refuse(MACHINE, "ofLocalizedPattern getParsedString getErrorIndex");
    refuse(MACHINE, "nativeOrder allocateDirect getAvailableCurrencies getAvailableLocales");
    refuse(CLOCK, "TimeUnit.sleep timedWait timedJoin");
    refuse(ROOM, "StringBuffer.capacity");
    refuse(ROOM, "BitSet.size StringBuilder.capacity Stack.capacity");
  }

  private Allowlist() {}

  /** Whether only the JDK or this module may define a class of this name. */
  static boolean isReserved(String name) {
    return RESERVED.matcher(name).matches();
  }

  /** Returns advice on what to use instead of this JDK class, or empty if it is allowed. */
  static Optional<String> against(Class<?> type) {
    String name = type.getName().replace('.', '/');
    return ALLOWED.matcher(name).matches() || Throwable.class.isAssignableFrom(type)
        ? Optional.empty()
        : Optional.of(adviceOn(name));
  }

  /** Returns advice on what to use instead of this JDK member, or empty if it is allowed. */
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
    if (DEFAULT_LOCALE.matcher(name + "." + member + descriptor).matches()) {
      return Optional.of("It would use the machine's locale: name one.");
    }
    if (member.equals("getLogger") && descriptor.contains("ResourceBundle")) {
      return Optional.of("Leave the resource bundle out.");
    }
    if (name.equals("java/util/stream/StreamSupport") && descriptor.contains("Supplier")) {
      return Optional.of(THREADS);
    }
    return against(owner);
  }

  /** Whether a library's static initializer may make this call, which no workflow may. */
  static boolean allowsWhileLoading(MethodInsnNode call) {
    return WHILE_LOADING.matcher(call.owner + "." + call.name).matches();
  }

  /** Whether a library may make this call at any time. It reads a table, or gets a buffer. */
  static boolean allowsInLibrary(MethodInsnNode call) {
    return IN_LIBRARY.matcher(call.owner + "." + call.name).matches();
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
