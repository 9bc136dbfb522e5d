package dev.fermata.node.security;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** One node's TLS identity, trusted authorities, token key and revocations. All lanes share it. */
public final class Security {
  private static final String[] PROTOCOLS = {TlsContexts.PROTOCOL};
  private static final List<String> HTTP_VERSIONS = List.of("h2", "http/1.1");

  private final Folder folder;
  private volatile TlsContexts tls;
  private volatile Tokens tokens;
  private Revocations revocations;

  private Security(Folder folder) throws GeneralSecurityException, IOException {
    this.folder = folder;
    revocations = folder.revocations();
    tls = TlsContexts.of(Identity.read(folder), revocations.certificates());
    tokens = new Tokens(folder.tokensKey(), revocations.holders());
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
      var authorities = Pem.certificates(folder.read(Folder.AUTHORITY));
      return TlsContexts.context(null, TlsContexts.trusting(authorities, Set.of()));
    } catch (GeneralSecurityException e) {
      throw unusable(folder.path(), e);
    }
  }

  /**
   * Reads the folder again. Each file is reloaded separately, and an unusable one leaves its last
   * good contents in force. So a bad certificate does not delay a revocation.
   *
   * @return the problems with the files, for an operator
   */
  public synchronized List<String> reload(String host) {
    var problems = new ArrayList<String>();
    attempt(problems, this::reloadRevocations);
    tokens = tokens.revoking(revocations.holders());
    attempt(problems, () -> tokens = new Tokens(folder.tokensKey(), revocations.holders()));
    attempt(problems, () -> use(tls.identity()));
    attempt(
        problems,
        () -> {
          var identity = Identity.read(folder);
          identity.requireFor(host);
          identity.requireTrusted();
          use(identity);
        });
    problems.addAll(warnings());
    return problems;
  }

  /** A list can be missing because its folder is being replaced, so only an empty one lifts all. */
  private void reloadRevocations() {
    boolean revokesAny = !revocations.holders().isEmpty() || !revocations.certificates().isEmpty();
    revocations = revokesAny ? folder.requiredRevocations() : folder.revocations();
  }

  /** Returns problems with the revocation list that do not keep it from being used. */
  public synchronized List<String> warnings() {
    var warnings = new ArrayList<String>();
    if (!revocations.unclear().isEmpty()) {
      warnings.add(
          "%d lines of '%s' are neither a holder's name nor 'certificate SERIAL', and are ignored"
              .formatted(revocations.unclear().size(), Folder.REVOKED));
    }
    if (revocations.certificates().contains(certificate())) {
      warnings.add("this node's own certificate is revoked. Run 'fermata certify' again");
    }
    return warnings;
  }

  private interface Step {
    void run() throws GeneralSecurityException, IOException;
  }

  private static void attempt(List<String> problems, Step step) {
    try {
      step.run();
    } catch (GeneralSecurityException
        | IOException
        | UncheckedIOException
        | IllegalArgumentException
        | IllegalStateException e) {
      problems.add(e.getMessage() + " (what was last read stays in force)");
    }
  }

  private void use(Identity identity) throws GeneralSecurityException, IOException {
    if (!identity.equals(tls.identity()) || !revocations.certificates().equals(tls.revoked())) {
      tls = TlsContexts.of(identity, revocations.certificates());
    }
  }

  Folder folder() {
    return folder;
  }

  /** Returns the line that would revoke this node's certificate. */
  String certificate() {
    return Revocations.lineFor(tls.identity().chain().getFirst());
  }

  synchronized Revocations revocations() {
    return revocations;
  }

  public Tokens tokens() {
    return tokens;
  }

  /** Returns when this node's certificate expires. */
  public Instant expiry() {
    return tls.identity().expiry();
  }

  /** Throws if the certificate does not name this host, since peers and clients would refuse it. */
  public void requireFor(String host) {
    try {
      tls.identity().requireFor(host);
    } catch (GeneralSecurityException e) {
      throw unusable(folder.path(), e);
    }
  }

  /** Returns TLS for an incoming peer connection, which must present a node's certificate. */
  public SslHandler forIncomingPeer() {
    var contexts = tls;
    var engine = contexts.peers().createSSLEngine();
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(PROTOCOLS);
    return new PeerTlsHandler(engine, contexts, () -> tls);
  }

  /** Returns TLS for an outgoing peer connection. The peer's certificate must name the host. */
  public SslHandler forOutgoingPeer(String host, int port) {
    var contexts = tls;
    var engine = contexts.peers().createSSLEngine(host, port);
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setProtocols(PROTOCOLS);
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new PeerTlsHandler(engine, contexts, () -> tls);
  }

  /** TLS for the HTTP port, which offers HTTP/2 and asks for no certificate. */
  public Supplier<SslHandler> forClients() {
    return () -> {
      var engine = tls.clients().createSSLEngine();
      engine.setUseClientMode(false);
      engine.setEnabledProtocols(PROTOCOLS);
      engine.setHandshakeApplicationProtocolSelector(
          (_, offered) -> HTTP_VERSIONS.stream().filter(offered::contains).findFirst().orElse(""));
      return new SslHandler(engine);
    };
  }

  private static IllegalStateException unusable(Path folder, Exception why) {
    return new IllegalStateException(
        "Cannot use %s: %s. Make it again with 'fermata certify'."
            .formatted(folder, why.getMessage()),
        why);
  }
}
