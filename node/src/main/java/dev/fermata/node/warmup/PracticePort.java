package dev.fermata.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;

/**
 * Passes requests to the practice cluster's gateways, and keeps the machine's other users out of
 * them. Each gateway has a secret, which a request must name.
 */
final class PracticePort implements Request.Handler {
  static final AsciiString SECRET = AsciiString.cached("fermata-warm-up");

  private static final int NOT_FOUND = 404;

  private final List<Request.Handler> gateways;
  private final List<String> secrets;

  PracticePort(List<Request.Handler> gateways) {
    this.gateways = gateways;
    this.secrets = gateways.stream().map(_ -> UUID.randomUUID().toString()).toList();
  }

  List<String> secrets() {
    return secrets;
  }

  @Override
  public Request.Body begin(Request request) {
    byte[] named = String.valueOf(request.header(SECRET)).getBytes(UTF_8);
    for (int node = 0; node < secrets.size(); node++) {
      if (MessageDigest.isEqual(secrets.get(node).getBytes(UTF_8), named)) {
        return gateways.get(node).begin(request);
      }
    }
    refuse(request, NOT_FOUND);
    return Request.Body.IGNORED;
  }

  @Override
  public void refuse(Request request, int status) {
    request.respond(new Response(status, "text/plain", List.of(), ByteString.EMPTY));
  }
}
