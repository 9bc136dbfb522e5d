package dev.fermata.continuations.library;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Some values of the JDK hand out the same string each time, from a cache that no checkpoint sees.
 * A program gets the interned string in its place, which is the same object after a restore.
 */
public final class JdkCaches {
  public static final List<Class<?>> OWNERS =
      List.of(
          BigDecimal.class,
          Class.class,
          URI.class,
          Charset.class,
          Currency.class,
          Locale.class,
          ZoneId.class);

  private JdkCaches() {}

  /** The loader passes the result of each call through this that may be a getter of theirs. */
  public static String handedOut(@Nullable Object owner, String text) {
    if (text != null) {
      for (var type : OWNERS) {
        if (type.isInstance(owner)) {
          return interned(text);
        }
      }
    }
    return text;
  }

  /** For the digits that a {@code BigDecimal} keeps. A program gets a copy each time. */
  public static BigInteger digits(BigInteger kept) {

    return kept.bitLength() < Long.SIZE
        ? BigInteger.valueOf(kept.longValue())
        : kept.negate().negate();
  }

  /** Never interns the object itself, since then the JVM's past would decide what it equals. */
  @SuppressWarnings("StringConstructorCopy")
  public static String interned(String text) {
    return new String(text).intern();
  }
}
