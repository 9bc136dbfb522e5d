package dev.fermata.node.security;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The TLS contexts for one identity and one set of revoked certificates. A change of either creates
 * new contexts, so no old session can be resumed.
 *
 * @param clients separate from {@code peers}, so no client's session can be resumed at the peer
 *     port
 */
record TlsContexts(
    Identity identity,
    Set<String> revoked,
    X509TrustManager trust,
    SSLContext peers,
    SSLContext clients) {
  static final String PROTOCOL = "TLSv1.3";

  private static final char[] NO_PASSWORD = {};

  static TlsContexts of(Identity identity, Set<String> revoked)
      throws GeneralSecurityException, IOException {
    // JKS is used because the store stays in memory, and PKCS #12 is slow to encrypt the key.
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    var chain = identity.chain().toArray(X509Certificate[]::new);
    store.setKeyEntry("node", identity.key(), NO_PASSWORD, chain);
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, NO_PASSWORD);
    var keys = factory.getKeyManagers();
    var trust = trusting(identity.authorities(), revoked);
    return new TlsContexts(identity, revoked, trust, context(keys, trust), context(keys, trust));
  }

  static SSLContext context(KeyManager @Nullable [] keys, TrustManager trust)
      throws GeneralSecurityException {
    var context = SSLContext.getInstance(PROTOCOL);
    context.init(keys, new TrustManager[] {trust}, null);
    return context;
  }

  static X509TrustManager trusting(List<X509Certificate> authorities, Set<String> revoked)
      throws GeneralSecurityException {
    var anchors = authorities.stream().map(it -> new TrustAnchor(it, null)).collect(toSet());
    var parameters = new PKIXBuilderParameters(anchors, new X509CertSelector());
    parameters.setRevocationEnabled(false); // That would fetch revocation lists over the network.
    parameters.addCertPathChecker(new NotRevoked(revoked));
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** Whether the peer of an established session would be accepted now. */
  boolean trusts(SSLSession session) {
    try {
      var chain = Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast);
      trust.checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
      return true;
    } catch (GeneralSecurityException | IOException _) {
      return false;
    }
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final Set<String> revoked;

    NotRevoked(Set<String> revoked) {
      this.revoked = revoked;
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
        throws CertPathValidatorException {
      var line = Revocations.lineFor((X509Certificate) certificate);
      if (revoked.contains(line)) {
        throw new CertPathValidatorException("its " + line + " has been revoked");
      }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }
  }
}
