package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.port.CallTransport.Result;
import dev.fermata.core.tuple.Limits;
import java.util.Set;

/** What of a service's response reaches a workflow, on a node and in the test kit alike. */
public final class Responses {
  /** Headers kept out of the journal: cookies are credentials, and the others are hop-by-hop. */
  private static final Set<String> UNRECORDED =
      Set.of("set-cookie", "connection", "keep-alive", "transfer-encoding");

  private Responses() {}

  public static boolean isRecorded(String lowerCaseHeader) {
    return !lowerCaseHeader.startsWith(":") && !UNRECORDED.contains(lowerCaseHeader);
  }

  /** The same limit applies to an answer that is posted to a reply token. */
  public static boolean isTooLarge(int bodyBytes) {
    return bodyBytes > Limits.MAX_BODY_BYTES;
  }

  /** Applies these rules to a response that came in one piece. */
  public static Result asReceived(Result sent) {
    if (!(sent instanceof Responded response)) {
      return sent;
    }
    ByteString body = response.body();
    var headers = response.headers().stream().filter(it -> isRecorded(it.getName())).toList();
    boolean compressed =
        headers.stream()
            .anyMatch(
                it ->
                    it.getName().equals("content-encoding")
                        && Compression.isNamedBy(it.getValue()));
    boolean unreadable = isTooLarge(body.size()) || (compressed && !body.isEmpty());
    return new Responded(response.status(), body, headers, unreadable, false);
  }
}
