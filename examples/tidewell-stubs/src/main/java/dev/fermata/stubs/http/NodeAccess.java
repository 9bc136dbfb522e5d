package dev.fermata.stubs.http;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The credentials for nodes whose URLs are https.
 *
 * @param authority the certificate to trust
 * @param token null for a service, whose replies need none
 */
public record NodeAccess(@Nullable Path authority, @Nullable String token) {
  public static final NodeAccess NONE = new NodeAccess(null, null);

  @Override
  public String toString() {
    return "a pass under " + authority;
  }
}
