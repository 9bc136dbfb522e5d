package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.service.Retries;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** The result of asking an OAuth server for an access token (RFC 6749, sections 5.1 and 5.2). */
sealed interface TokenResponse {
  /** The lifetime to assume when the response has no {@code expires_in}. */
  long DEFAULT_LIFE_SECONDS = 300;

  long MAX_LIFE_SECONDS = 86_400;

  /** What a header can carry. */
  Pattern TOKEN = Pattern.compile("[!-~]{1,16384}");

  /** The characters that the RFC allows in an error code. */
  Pattern CODE = Pattern.compile("[ !#-\\[\\]-~]{1,64}");

  record Issued(String token, long lifeMillis) implements TokenResponse {
    @Override
    public String toString() {
      return "a token for " + lifeMillis + " ms";
    }
  }

  /**
   * @param why becomes the last error of the calls that wait, so it repeats no free text of the
   *     server's, which may quote the request
   * @param isRefusal whether the same request will fail again until somebody changes something
   */
  record Failed(String why, boolean isRefusal, long retryAfterMillis) implements TokenResponse {}

  static TokenResponse of(OAuthClient client, CallTransport.Result result, long wallMillis) {
    return switch (result) {
      case CallTransport.Broken broken -> new Failed(client + ": " + broken.why(), false, 0);
      case CallTransport.Responded response -> read(client, response, wallMillis);
    };
  }

  private static TokenResponse read(
      OAuthClient client, CallTransport.Responded response, long wallMillis) {
    var json = parse(response.body());
    int status = response.status();
    if (!Retries.isSuccess(status)
        || !(json.at(List.of("access_token")) instanceof Json.Text(var token))
        || !TOKEN.matcher(token).matches()) {
      return new Failed(
          "%s answered %d (%s)".formatted(client, status, codeIn(json, "error", "no token")),
          !Retries.isTransient(status),
          Retries.retryAfterMillis(response.headers(), wallMillis));
    }
    // A client must not use a token of a type that it does not know (section 7.1). Many servers
    // leave the type out, and mean a bearer token.
    if (json.at(List.of("token_type")) instanceof Json.Text(var type)
        && !type.equalsIgnoreCase(client.bearerType())) {
      return new Failed(
          ("%s issued a token of the type '%s', and only bearer tokens can be used. If that is its"
                  + " name for one, say so with bearer_type=NAME")
              .formatted(client, codeIn(json, "token_type", "?")),
          true,
          0);
    }
    return new Issued(token, 1_000 * lifeSeconds(json));
  }

  private static String codeIn(Json response, String field, String otherwise) {
    return response.at(List.of(field)) instanceof Json.Text(var code)
            && CODE.matcher(code).matches()
        ? code
        : otherwise;
  }

  /** Some servers send the number as a string. */
  private static long lifeSeconds(Json response) {
    var seconds =
        switch (response.at(List.of("expires_in"))) {
          case Json.Decimal(var number) -> number;
          case Json.Text(var digits) when digits.matches("[0-9]{1,18}") -> new BigDecimal(digits);
          case null, default -> BigDecimal.valueOf(DEFAULT_LIFE_SECONDS);
        };
    return seconds.min(BigDecimal.valueOf(MAX_LIFE_SECONDS)).max(BigDecimal.ONE).longValue();
  }

  private static Json parse(ByteString body) {
    try {
      return Json.parse(body);
    } catch (Json.Malformed _) {
      return Json.Literal.NULL;
    }
  }
}
