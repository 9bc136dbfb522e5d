package dev.fermata.node.security;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;

/**
 * The contents of the file named {@code revoked}. Each line is the name of a person or program
 * whose tokens are revoked (a holder), or {@code certificate SERIAL}.
 *
 * @param unclear the lines that are neither
 */
record Revocations(Set<String> holders, Set<String> certificates, List<String> unclear) {
  private static final String CERTIFICATE = "certificate [1-9a-f][0-9a-f]*";

  static Revocations parse(String text) {
    var lines = text.lines().map(line -> line.replaceFirst("#.*", "").strip()).toList();
    return new Revocations(
        lines.stream().filter(line -> line.matches(Tokens.HOLDER)).collect(toUnmodifiableSet()),
        lines.stream().filter(line -> line.matches(CERTIFICATE)).collect(toUnmodifiableSet()),
        lines.stream()
            .filter(line -> !line.matches("|" + Tokens.HOLDER + "|" + CERTIFICATE))
            .toList());
  }

  static String lineFor(X509Certificate certificate) {
    return "certificate " + certificate.getSerialNumber().toString(16);
  }
}
