package dev.fermata.continuations.library;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code String.format} with the same result on every machine. The JDK's takes the time zone for
 * {@code %t}, the line separator for {@code %n} and identity hashes for {@code %h} from the JVM.
 */
public final class Formats {
  private static final ZoneId UTC = ZoneId.of("UTC");

  /** The groups are the index, the flags, the width with the precision, and the conversion. */
  private static final Pattern SPECIFIER =
      Pattern.compile("%(\\d{1,9}\\$)?([-#+ 0,(<]*+)(\\d*+(?:\\.\\d++)?)([tT]?[a-zA-Z%])");

  private static final Pattern MACHINE_DEPENDENT = Pattern.compile("%[-#+ ,(<\\d$.]*+[tThHn]");

  private Formats() {}

  static String format(@Nullable Locale locale, String format, @Nullable Object[] arguments) {

    var given = locale == null ? Locale.ROOT : locale;
    return arguments != null && MACHINE_DEPENDENT.matcher(format).find()
        ? rewritten(given, format, arguments)
        : String.format(given, format, arguments);
  }

  /** Gives each specifier an argument of its own, since one may serve as a number and as a time. */
  private static String rewritten(Locale locale, String format, @Nullable Object[] arguments) {
    var own = new ArrayList<@Nullable Object>();
    var text = new StringBuilder();
    var specifier = SPECIFIER.matcher(format);
    int ordinary = 0;
    int index = -1;
    while (specifier.find()) {
      var conversion = specifier.group(4);
      var replacement = specifier.group().equals("%n") ? "\n" : specifier.group();
      if (!conversion.equals("%") && !conversion.equals("n")) {
        var explicit = specifier.group(1);
        if (!specifier.group(2).contains("<")) {
          index =
              explicit == null
                  ? ordinary++
                  : Integer.parseInt(explicit, 0, explicit.length() - 1, 10) - 1;
        }
        if (index < 0 || index >= arguments.length) {
          return String.format(locale, format, arguments); // Throws the JDK's own exception.
        }
        own.add(argument(conversion, arguments[index]));
        replacement = "%" + specifier.group(2).replace("<", "") + specifier.group(3) + conversion;
      }
      specifier.appendReplacement(text, Matcher.quoteReplacement(replacement));
    }
    return String.format(locale, specifier.appendTail(text).toString(), own.toArray());
  }

  private static @Nullable Object argument(String conversion, @Nullable Object value) {
    if (conversion.length() == 2 && value instanceof Long millis) {
      return Instant.ofEpochMilli(millis).atZone(UTC);
    }
    // An Integer is its own hash code.
    return conversion.equalsIgnoreCase("h") && value != null ? (Object) Hashes.of(value) : value;
  }
}
