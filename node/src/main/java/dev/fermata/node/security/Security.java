package dev.fermata.node.security;

import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** What one node proves itself with, and what it checks others against. All lanes share it. */
public final class Security {
  private static final String PROTOCOL = "TLSv1.3";
  private static final char[] NO_PASSWORD = {};
  private static final List<String> HTTP_VERSIONS = List.of("h2", "http/1.1");

  private final SSLContext peers;

  /** Apart from that for peers, so that no client's session can be resumed at the peer port. */
  private final SSLContext clients;

  private final Tokens tokens;
  private final Instant expiry;
  private final List<String> hosts;

  private Security(Folder folder) throws GeneralSecurityException, IOException {
    var chain = Pem.certificates(folder.read(Folder.CERTIFICATE));
    expiry = chain.getFirst().getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new GeneralSecurityException("its certificate expired at " + expiry);
    }
    hosts = hostsIn(chain.getFirst());
    var key = Pem.key(folder.read(Folder.KEY), chain.getFirst());
    var store = emptyStore();
    store.setKeyEntry("node", key, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
    var identity = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    identity.init(store, NO_PASSWORD);
    peers = context(folder, identity.getKeyManagers());
    clients = context(folder, identity.getKeyManagers());
    tokens = folder.tokens();
  }

  /** Reads a host's folder, as {@link Authority#certify} has made it. */
  public static Security load(Path folder) {
    try {
      return new Security(new Folder(folder));
    } catch (GeneralSecurityException | IOException e) {
      throw unusable(folder, e);
    }
  }

  static SSLContext clientOf(Folder folder) {
    try {
      return context(folder, null);
    } catch (GeneralSecurityException | IOException e) {
      throw unusable(folder.path(), e);
    }
  }

  public Tokens tokens() {
    return tokens;
  }

  /** When its certificate runs out. */
  public Instant expiry() {
    return expiry;
  }

  /** Refuses a host whose peers and clients would all refuse this certificate. */
  public void requireFor(String host) {
    if (hosts.stream().noneMatch(named -> named.contains("*") || isSame(named, host))) {
      throw new IllegalArgumentException(
          "The certificate is for %s, but --host is %s. Give --security that host's own folder."
              .formatted(String.join(", ", hosts), host));
    }
  }

  private static boolean isSame(String named, String host) {
    var address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? named.equalsIgnoreCase(host)
        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(named));
  }

  private static List<String> hostsIn(X509Certificate certificate) throws GeneralSecurityException {
    var names = certificate.getSubjectAlternativeNames();
    if (names == null) {
      throw new GeneralSecurityException("its certificate names no host");
    }
    return names.stream().map(name -> String.valueOf(name.get(1))).toList();
  }

  /** TLS for a peer that has called, and that must show a node's certificate. */
  public SslHandler answering() {
    var engine = peers.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    return new SslHandler(engine);
  }

  /** TLS for a call to a peer, whose certificate must name the host that was dialled. */
  public SslHandler calling(String host, int port) {
    var engine = peers.createSSLEngine(host, port);
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }

  /** TLS for the HTTP port, which offers HTTP/2 and asks for no certificate. */
  public Supplier<SslHandler> serving() {
    return () -> {
      var engine = clients.createSSLEngine();
      engine.setUseClientMode(false);
      engine.setEnabledProtocols(new String[] {PROTOCOL});
      engine.setHandshakeApplicationProtocolSelector(
          (_, offered) -> HTTP_VERSIONS.stream().filter(offered::contains).findFirst().orElse(""));
      return new SslHandler(engine);
    };
  }

  private static SSLContext context(Folder folder, KeyManager @Nullable [] identity)
      throws GeneralSecurityException, IOException {
    var store = emptyStore();
    for (var authority : Pem.certificates(folder.read(Folder.AUTHORITY))) {
      store.setCertificateEntry("authority " + store.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance(PROTOCOL);
    context.init(identity, trust.getTrustManagers(), null);
    return context;
  }

  /** It never leaves memory, and PKCS #12 would spend a while encrypting the key for nothing. */
  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static IllegalStateException unusable(Path folder, Exception why) {
    return new IllegalStateException(
        "Cannot use %s: %s. Make it again with 'fermata certify'."
            .formatted(folder, why.getMessage()),
        why);
  }
}
