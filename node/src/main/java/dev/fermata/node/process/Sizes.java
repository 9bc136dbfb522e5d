package dev.fermata.node.process;

import java.util.Locale;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a number of bytes, such as 500M or 20G. */
public final class Sizes implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    var size = Pattern.compile("(?i)(\\d{1,18})(?:([KMGT])i?)?B?").matcher(text);
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size, such as 500M or 20G.");
    }
    int power =
        size.group(2) == null ? 0 : "KMGT".indexOf(size.group(2).toUpperCase(Locale.ROOT)) + 1;
    return Math.multiplyExact(Long.parseLong(size.group(1)), 1L << (10 * power));
  }
}
