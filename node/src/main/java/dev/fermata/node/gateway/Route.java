package dev.fermata.node.gateway;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.tuple.Limits;
import dev.fermata.node.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.Consumer;

/**
 * One route of the API.
 *
 * @param role the role that is required on a secured node
 * @param template a path, in which any segment may be a {@code {parameter}}
 * @param handler refuses bad input by throwing an {@link IllegalArgumentException}
 */
record Route(
    Scope scope,
    Role role,
    HttpMethod method,
    String template,
    int maxBodyBytes,
    Consumer<Exchange> handler) {
  static final int MAX_JSON_BYTES = Limits.MAX_BODY_BYTES;

  Route {
    invariant(
        role != Role.ANYONE || scope == Scope.NEUTRAL, "%s shows data to strangers", template);
  }

  Route(Scope scope, Role role, HttpMethod method, String template, Consumer<Exchange> handler) {
    this(scope, role, method, template, MAX_JSON_BYTES, handler);
  }

  /** Cancels are, and all that needs more than the role to submit. */
  boolean isAudited() {
    return role.includes(Role.DEPLOY) || method.equals(HttpMethod.DELETE);
  }

  boolean isReply() {
    return template.startsWith("/v1/replies");
  }

  /** Whether a 200 proves that the sender has a reply token. That to many replies does not. */
  boolean provesAReplyToken() {
    return template.startsWith("/v1/replies/");
  }

  /** Whether it answers about workflows, tuples or programs, which a standby must have first. */
  boolean showsState() {
    return scope == Scope.NAMESPACE || isReply();
  }

  /** Whether this is the liveness probe, which is answered at once and must never be refused. */
  boolean isLiveness() {
    return template.equals("/health/live");
  }

  /** HEAD is GET, and the server leaves the body out. */
  boolean takes(String name) {
    return method.name().equals(name.equals("HEAD") ? "GET" : name);
  }

  /** For the header Allow. */
  String methods() {
    return takes("HEAD") ? "GET, HEAD" : method.name();
  }

  boolean matches(String path) {
    int at = 0;
    for (int i = 0; i < template.length(); i++) {
      if (template.charAt(i) == '{') {
        int slash = path.indexOf('/', at);
        int end = slash < 0 ? path.length() : slash;
        if (end == at) {
          return false;
        }
        at = end;
        i = template.indexOf('}', i);
      } else if (at == path.length() || path.charAt(at++) != template.charAt(i)) {
        return false;
      }
    }
    return at == path.length();
  }
}
