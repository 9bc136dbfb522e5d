package dev.fermata.continuations.library;

import java.time.DateTimeException;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The messages of exceptions, into which the JVM and the JDK write before a stand-in can. */
public final class Messages {
  private static final Pattern LOADER =
      Pattern.compile("(loader 'program' )@(\\p{XDigit}{1,8})\\b");

  /** The fields that a date's parser has found, in the order of their identity hashes. */
  private static final Pattern PARSED_FIELDS =
      Pattern.compile(
          "(?<=TemporalAccessor: \\{)[^{}]*+(?=},[^{}]* of type java\\.time\\.format\\.Parsed)");

  /** The JVM numbers its lambdas, its proxies and their modules as it makes them. */
  private static final Pattern NUMBER_OF_A_CLASS =
      Pattern.compile("(?<=\\$\\$Lambda)/0x\\p{XDigit}+|(?<=jdk\\.proxy|\\.\\$Proxy)\\d+");

  /** The JVM's words for a null. They describe the bytecode, which the loader has rewritten. */
  private static final Pattern USE_OF_NULL =
      Pattern.compile(
          "Cannot (?:(?:invoke|read field|assign field) \"[^\"]++\"|(?:load from|store to) [\\w/]++ array"
              + "|read the array length|throw exception|(?:enter|exit) synchronized block)"
              + "(?: because .* is null)?");

  private static final String FOR_A_NULL = "A value is null";

  private static final int MAX_CAUSES = 8;

  private static final Pattern COMMA = Pattern.compile(", ");

  private static final Set<ClassLoader> LOADERS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** The classes of the exceptions in whose messages the JDK writes such text. */
  public static final Set<Class<?>> VARYING =
      Set.of(
          ClassCastException.class,
          ArrayStoreException.class,
          DateTimeException.class,
          NullPointerException.class);

  /** Those exceptions of these classes whose messages only look so. */
  private static final Set<Throwable> KEPT =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private Messages() {}

  /** Notes a program's class loader, whose identity the JVM writes when a cast fails. */
  public static void hideIdentityOf(ClassLoader loader) {
    LOADERS.add(loader);
  }

  /**
   * Returns the message as it is in every JVM. It leaves out the true identity of a loader, which
   * no program can learn, and the numbers of the classes that a failed cast names. It sorts the
   * fields of a failed parse, and has one text for any use of a null. Text that the program has
   * written stays as it is.
   */
  public static String portable(Throwable thrown, String message) {
    if (message == null) {
      return message;
    }

    String portable = withoutOurLoaders(message);
    if (hasVaryingText(portable)) {
      var chain = Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES);
      for (var cause : chain.filter(Messages::isFromTheJdk).toList()) {
        portable = withPortableQuotes(portable, cause);
      }
    }
    return portable.equals(message) ? message : portable;
  }

  /** Notes a new exception whose message a program has made, or a checkpoint has held. */
  public static void keep(Throwable thrown) {
    if (VARYING.contains(thrown.getClass())
        && thrown.getMessage() != null
        && hasVaryingText(thrown.getMessage())) {
      KEPT.add(thrown);
    }
  }

  private static boolean hasVaryingText(String message) {
    return PARSED_FIELDS.matcher(message).find()
        || NUMBER_OF_A_CLASS.matcher(message).find()
        || USE_OF_NULL.matcher(message).find();
  }

  private static boolean isFromTheJdk(Throwable thrown) {
    return VARYING.contains(thrown.getClass())
        && thrown.getMessage() != null
        && !KEPT.contains(thrown);
  }

  /** Changes the text only where it holds the whole message of that exception. */
  private static String withPortableQuotes(String text, Throwable origin) {
    String quote = withoutOurLoaders(String.valueOf(origin.getMessage()));
    if (origin instanceof NullPointerException) {
      return USE_OF_NULL.matcher(quote).matches() ? text.replace(quote, FOR_A_NULL) : text;
    }
    if (!(origin instanceof DateTimeException)) {
      return text.replace(quote, NUMBER_OF_A_CLASS.matcher(quote).replaceAll(""));
    }
    return quote.startsWith("Unable to obtain ") && quote.endsWith(".Parsed")
        ? text.replace(quote, PARSED_FIELDS.matcher(quote).replaceAll(Messages::sorted))
        : text;
  }

  private static String withoutOurLoaders(String message) {
    return LOADER.matcher(message).replaceAll(it -> isOurs(it.group(2)) ? "$1" : "$0");
  }

  private static boolean isOurs(String identity) {
    for (Object loader : LOADERS.toArray()) {
      if (Integer.toHexString(System.identityHashCode(loader)).equals(identity)) {
        return true;
      }
    }
    return false;
  }

  private static String sorted(MatchResult fields) {
    return Matcher.quoteReplacement(
        COMMA.splitAsStream(fields.group()).sorted().collect(Collectors.joining(", ")));
  }
}
