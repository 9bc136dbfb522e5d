package dev.fermata.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.fermata.core.tuple.Namespace;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues and checks tokens of the form {@code ROLE.HOLDER.EXPIRY.MAC}. The last part is an HMAC of
 * the others, so a new token needs no change on any node. Thread-safe.
 *
 * <p>A token of one namespace has that before its MAC, and is signed with a derived key. A release
 * that knows no namespaces would otherwise ignore the field, and admit it to the default one.
 *
 * <p>The role {@code work} is followed by its services, each as {@code ~} and its name in Base64.
 */
public final class Tokens {
  /** The result of checking a token. */
  public sealed interface Verdict {
    /**
     * @param namespace the one that it is confined to, if it names one
     * @param services those whose calls it may claim, if its role is {@link Role#WORK}
     */
    record Valid(Role role, String holder, @Nullable Namespace namespace, Set<String> services)
        implements Verdict {
      public Valid(Role role, String holder, @Nullable Namespace namespace) {
        this(role, holder, namespace, Set.of());
      }
    }

    /** The reason never repeats the token. */
    record Invalid(String why) implements Verdict {}
  }

  static final int KEY_BYTES = 32;
  static final String HOLDER = "[A-Za-z0-9_-]{1,64}";

  private static final int FIELDS_WITH_NAMESPACE = 4;
  private static final String HMAC = "HmacSHA256";
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  private final ThreadLocal<Mac> macs;
  private final ThreadLocal<Mac> macsOfNamespaces;
  private final Set<String> revoked;

  /** Creates tokens with this key, and refuses those of the revoked holders. */
  public Tokens(byte[] key, Set<String> revoked) {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException("The key of tokens must have " + KEY_BYTES + " bytes.");
    }
    var secret = new SecretKeySpec(key, HMAC);
    this.macs = ThreadLocal.withInitial(() -> macOf(secret));
    var derived = new SecretKeySpec(macOf(secret).doFinal("namespaces".getBytes(UTF_8)), HMAC);
    this.macsOfNamespaces = ThreadLocal.withInitial(() -> macOf(derived));
    this.revoked = Set.copyOf(revoked);
  }

  private Tokens(Tokens keys, Set<String> revoked) {
    this.macs = keys.macs;
    this.macsOfNamespaces = keys.macsOfNamespaces;
    this.revoked = revoked;
  }

  /** Returns a copy with the same key and this set of revoked holders. */
  Tokens revoking(Set<String> holders) {
    return new Tokens(this, holders);
  }

  public String issue(Role role, String holder, Instant expiry) {
    return issue(role, holder, expiry, null);
  }

  public String issue(Role role, String holder, Instant expiry, @Nullable Namespace namespace) {
    return issue(role, holder, expiry, namespace, List.of());
  }

  public String issue(
      Role role,
      String holder,
      Instant expiry,
      @Nullable Namespace namespace,
      List<String> services) {
    if ((role == Role.WORK) == services.isEmpty() || services.contains("")) {
      throw new IllegalArgumentException(
          "A token of the role work names the services whose calls it may claim, with --service."
              + " No other token names any.");
    }
    if (role == Role.ANYONE || !holder.matches(HOLDER)) {
      throw new IllegalArgumentException(
          "A token needs a role, and a holder's name of 1 to 64 letters, digits, _ and -.");
    }
    if (role == Role.MONITOR && namespace != null) {
      throw new IllegalArgumentException(
          "A monitor's token is for the whole cluster, and has no namespace.");
    }
    var claims =
        role
            + services.stream()
                .map(it -> "~" + TEXT.encodeToString(it.getBytes(UTF_8)))
                .collect(joining())
            + "."
            + holder
            + "."
            + expiry.getEpochSecond()
            + (namespace == null ? "" : "." + namespace.name());
    return claims + "." + TEXT.encodeToString(sign(claims, namespace != null));
  }

  public Verdict check(String token, Instant now) {
    var parts = claimsOf(token);
    if (parts == null) {
      return new Verdict.Invalid("That is not a token of this cluster.");
    }
    if (revoked.contains(parts[1])) {
      return new Verdict.Invalid("The token has been revoked.");
    }
    if (now.getEpochSecond() >= Long.parseLong(parts[2])) {
      return new Verdict.Invalid("The token has expired. Make another with 'fermata token'.");
    }
    var namespace = parts.length == FIELDS_WITH_NAMESPACE ? Namespace.named(parts[3]) : null;
    var rights = List.of(parts[0].split("~", -1));
    var services =
        rights.stream().skip(1).map(it -> new String(Base64.getUrlDecoder().decode(it), UTF_8));
    return new Verdict.Valid(
        Role.parse(rights.getFirst()), parts[1], namespace, services.collect(toSet()));
  }

  /** Returns the holder, even of an expired or revoked token. Null if it is not of this cluster. */
  public @Nullable String holderOf(String token) {
    var parts = claimsOf(token);
    return parts == null ? null : parts[1];
  }

  /**
   * Returns the token's fields, or null if its HMAC is wrong. No field is read before that is
   * checked.
   */
  private String @Nullable [] claimsOf(String token) {
    int dot = token.lastIndexOf('.');
    var claims = token.substring(0, Math.max(0, dot));
    var seal = token.substring(dot + 1).getBytes(UTF_8);
    var fields = claims.split("\\.", FIELDS_WITH_NAMESPACE);
    var expected = sign(claims, fields.length == FIELDS_WITH_NAMESPACE);
    return MessageDigest.isEqual(TEXT.encode(expected), seal) ? fields : null;
  }

  private byte[] sign(String claims, boolean hasNamespace) {
    return (hasNamespace ? macsOfNamespaces : macs).get().doFinal(claims.getBytes(UTF_8));
  }

  private static Mac macOf(SecretKeySpec key) {
    try {
      var mac = Mac.getInstance(HMAC);
      mac.init(key);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
