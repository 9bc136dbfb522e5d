package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request comes from the cluster, by the bearer token that its nodes send. */
final class Secrets {
  private static final int MIN_LENGTH = 16;

  private final List<byte[]> headers;

  Secrets(FermataProperties.Services settings) {
    if (settings.secrets().isEmpty() && !settings.allowUnauthenticated()) {
      throw new IllegalStateException(
          "Anyone could call this application's @FermataService beans. Set fermata.services.secrets,"
              + " and give the nodes the same secret with --service-headers. For a test, set"
              + " fermata.services.allow-unauthenticated=true instead.");
    }
    // Spring leaves a placeholder that it cannot resolve as it is, which would be no secret.
    if (settings.secrets().stream()
        .anyMatch(
            secret -> !secret.matches("[!-~]{" + MIN_LENGTH + ",}") || secret.contains("${"))) {
      throw new IllegalStateException(
          "Each of fermata.services.secrets must be one word of at least "
              + MIN_LENGTH
              + " characters, and no unresolved ${…}. 'openssl rand -hex 16' makes one.");
    }
    headers = settings.secrets().stream().map(it -> ("Bearer " + it).getBytes(UTF_8)).toList();
  }

  /** The comparison takes the same time wherever the difference is. */
  boolean admit(@Nullable String authorization) {
    var given = authorization == null ? new byte[0] : authorization.getBytes(UTF_8);
    return headers.isEmpty() || headers.stream().anyMatch(it -> MessageDigest.isEqual(given, it));
  }
}
