package dev.fermata.node.calls;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.tuple.Digests;
import dev.fermata.node.calls.ServiceCredentials.Header;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs each request as it leaves. Services disagree on what is signed and where the signature
 * goes, so both are templates.
 */
final class Signer implements ServiceCredentials.Credential {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z][a-z0-9.-]*)}");
  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /** They are named as in RFC 9421. */
  enum Algorithm {
    HMAC_SHA256("HmacSHA256"),
    HMAC_SHA512("HmacSHA512"),
    RSA_V1_5_SHA256("SHA256withRSA"),
    ECDSA_P256_SHA256("SHA256withECDSAinP1363Format"),
    ED25519("Ed25519");

    private final String inJava;

    Algorithm(String inJava) {
      this.inJava = inJava;
    }

    static Algorithm named(String label) {
      var labels = Stream.of(values()).map(Algorithm::label).toList();
      if (!labels.contains(label)) {
        throw new IllegalArgumentException("names none of the algorithms " + labels + ".");
      }
      return values()[labels.indexOf(label)];
    }

    private String label() {
      return name().toLowerCase(Locale.ROOT).replaceAll("_(?=[a-z])", "-");
    }

    Key keyOf(byte[] secret) {
      return new SecretKeySpec(secret, inJava);
    }
  }

  private final Algorithm algorithm;
  private final Key key;
  private final String template;

  /** Signs a sample, so that a mistake shows now. */
  Signer(Algorithm algorithm, Key key, String template) {
    this.algorithm = algorithm;
    this.key = key;
    this.template = template;
    var sample = new Post("", "http://sample", "", "", "", "", "", ByteString.EMPTY, 0);
    var _ = fill(List.of(), Target.parse(sample.baseUrl()), sample, Instant.EPOCH);
  }

  static boolean carriesSignature(Header header) {
    return header.value().contains("{signature.hex}")
        || header.value().contains("{signature.base64}");
  }

  /** Returns the headers with this request's signature and parts in place of their names. */
  List<Header> fill(List<Header> headers, Target service, Post post, Instant now) {
    var parts = new Parts(service, post, now, UUID.randomUUID());
    var signature = sign(textOf(parts).toByteArray());
    return headers.stream()
        .map(header -> new Header(header.name(), fill(header.value(), parts, signature)))
        .toList();
  }

  private static String fill(String value, Parts parts, byte[] signature) {
    return PLACEHOLDER
        .matcher(value)
        .replaceAll(
            name -> {
              var part =
                  switch (name.group(1)) {
                    case "signature.hex" -> HexFormat.of().formatHex(signature);
                    case "signature.base64" -> Base64.getEncoder().encodeToString(signature);
                    default -> parts.named(name.group(1));
                  };
              return Matcher.quoteReplacement(part == null ? name.group() : part);
            });
  }

  private ByteString textOf(Parts parts) {
    var text = ByteString.EMPTY;
    for (var piece : PLACEHOLDER.splitWithDelimiters(template, 0)) {
      var name = PLACEHOLDER.matcher(piece);
      var part = name.matches() ? parts.named(name.group(1)) : piece;
      if (part == null && !piece.equals("{body}")) {
        throw new IllegalArgumentException("signs " + piece + ", which is no part of a request.");
      }
      text = text.concat(part == null ? parts.post.body() : copyFromUtf8(part));
    }
    return text;
  }

  private byte[] sign(byte[] text) {
    try {
      if (key instanceof PrivateKey own) {
        var signature = Signature.getInstance(algorithm.inJava);
        signature.initSign(own);
        signature.update(text);
        return signature.sign();
      }
      var mac = Mac.getInstance(algorithm.inJava);
      mac.init(key);
      return mac.doFinal(text);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("has no key for " + algorithm.label() + ".", e);
    }
  }

  /** The parts of a request but its body. All are printable ASCII, and so fit into a header. */
  private record Parts(Target service, Post post, Instant now, UUID nonce) {
    @Nullable String named(String name) {
      var target = service.pathOf(post.target());
      return switch (name) {
        case "method" -> post.method();
        case "host" -> service.authority();
        case "target" -> target;
        case "path" -> target.replaceFirst("\\?.*", "");
        case "query" -> target.replaceFirst("[^?]*\\??", "");
        case "idempotency-key" -> post.idempotencyKey();
        case "timestamp" -> Long.toString(now.getEpochSecond());
        case "timestamp.millis" -> Long.toString(now.toEpochMilli());
        case "date" -> HTTP_DATE.format(now);
        case "nonce" -> nonce.toString();
        case "body.sha256.hex" -> HexFormat.of().formatHex(digest());
        case "body.sha256.base64" -> Base64.getEncoder().encodeToString(digest());
        default -> null;
      };
    }

    private byte[] digest() {
      return Digests.sha256().digest(post.body().toByteArray());
    }
  }
}
