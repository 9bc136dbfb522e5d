package dev.fermata.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs for a secured cluster.
 *
 * @param authority the cluster's {@code authority.pem}; null trusts whom the JDK trusts
 * @param token from {@code fermata token}. It is sent only over TLS
 * @param namespace the one to act in, for an admin of the cluster or where no token is needed. Null
 *     means that of the token
 */
public record Credentials(
    @Nullable Path authority, @Nullable String token, @Nullable String namespace) {
  /** No token, as for a cluster on loopback. */
  public static final Credentials NONE = new Credentials(null, null);

  /** Refuses a token that is not one word. */
  public Credentials {
    // The JDK would repeat a header that it refuses in its message.
    if (token != null && !token.matches("[!-~]+")) {
      throw new IllegalArgumentException("A token is one word, as 'fermata token' prints it.");
    }
    if (namespace != null && !namespace.matches("[!-~]+")) {
      throw new IllegalArgumentException("A namespace's name is one word.");
    }
  }

  /** For a client that acts in its token's namespace. */
  public Credentials(@Nullable Path authority, @Nullable String token) {
    this(authority, token, null);
  }

  /**
   * Reads {@code FERMATA_AUTHORITY}, a path, {@code FERMATA_TOKEN} and {@code FERMATA_NAMESPACE}.
   * Any may be unset.
   */
  public static Credentials fromEnvironment() {
    var authority = variable("FERMATA_AUTHORITY");
    return new Credentials(
        authority == null ? null : Path.of(authority),
        variable("FERMATA_TOKEN"),
        variable("FERMATA_NAMESPACE"));
  }

  private static @Nullable String variable(String name) {
    var value = System.getenv(name);
    return value == null || value.isBlank() ? null : value.strip();
  }

  static SSLContext trusting(Path authority) {
    try {
      var text = Files.readString(authority).replace("\uFEFF", "");
      var pem = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        store.setCertificateEntry("authority " + store.size(), certificate);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          authority + " is not text in UTF-8. Save it again as that.", e);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "Cannot read an authority from " + authority + ": " + e, e);
    }
  }

  @Override
  public String toString() {
    return "Credentials[authority=%s, token=%s, namespace=%s]"
        .formatted(authority, token == null ? null : "…", namespace);
  }
}
