package dev.fermata.node.calls;

import dev.fermata.core.port.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The access tokens of one node. Any lane may use them. */
final class Logins {
  /** An OAuth client, and the way to its server with the certificate of the calls' namespace. */
  record Login(OAuthClient client, Endpoint server) {}

  private final Map<Login, AccessTokens> tokens = new ConcurrentHashMap<>();

  AccessTokens of(Login login, Loop clock) {
    return tokens.computeIfAbsent(login, _ -> new AccessTokens(login.client(), clock));
  }

  void keepOnly(ServiceCredentials current) {
    tokens.keySet().removeIf(login -> !isIn(current, login));
  }

  private static boolean isIn(ServiceCredentials credentials, Login login) {
    var tls = login.server().tls();
    return credentials.has(login.client()) && (tls == null || credentials.has(tls));
  }
}
