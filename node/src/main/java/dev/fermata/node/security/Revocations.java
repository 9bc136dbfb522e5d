package dev.fermata.node.security;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The contents of the file named {@code revoked}. Each line is the name of a person or program
 * whose tokens are revoked (a holder), or {@code certificate SERIAL}.
 *
 * @param unclear the lines that are neither
 */
record Revocations(Set<String> holders, Set<String> certificates, List<String> unclear) {
  /** OpenSSL prints a serial in capitals, with leading zeros, and in places with colons. */
  private static final Pattern CERTIFICATE =
      Pattern.compile("(?i)certificate\\s+(?:serial=|0x)?(\\p{XDigit}[\\p{XDigit}:]*)");

  static Revocations parse(String text) {
    var holders = new HashSet<String>();
    var certificates = new HashSet<String>();
    var unclear = new ArrayList<String>();
    for (var line : text.lines().map(it -> it.replaceFirst("#.*", "").strip()).toList()) {
      var certificate = CERTIFICATE.matcher(line);
      if (certificate.matches()) {
        certificates.add(lineFor(new BigInteger(certificate.group(1).replace(":", ""), 16)));
      } else if (line.matches(Tokens.HOLDER)) {
        holders.add(line);
      } else if (!line.isEmpty()) {
        unclear.add(line);
      }
    }
    return new Revocations(Set.copyOf(holders), Set.copyOf(certificates), List.copyOf(unclear));
  }

  static String lineFor(X509Certificate certificate) {
    return lineFor(certificate.getSerialNumber());
  }

  private static String lineFor(BigInteger serial) {
    return "certificate " + serial.toString(16);
  }
}
