package dev.fermata.node.calls;

import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_1_1;
import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_2;

import dev.fermata.node.security.Pem;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Whom a node trusts to be a service, and as whom it comes, for each version of HTTP. */
record ServiceTls(SslContext serial, SslContext multiplexed)
    implements ServiceCredentials.Credential {

  /**
   * Takes texts in PEM.
   *
   * @param authority is trusted in place of the JDK's trust store
   */
  static ServiceTls of(
      @Nullable String authority, @Nullable String certificate, @Nullable String key)
      throws GeneralSecurityException, SSLException {
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .endpointIdentificationAlgorithm("HTTPS");
    if (authority != null) {
      builder.trustManager(Pem.certificates(authority));
    }
    if (certificate != null && key != null) {
      var chain = Pem.certificates(certificate);
      builder.keyManager(Pem.anyKey(key, chain.getFirst()), chain);
    }
    return new ServiceTls(offering(builder, HTTP_1_1), offering(builder, HTTP_2, HTTP_1_1));
  }

  /** For a service that has no such credential. Loading the JDK's trust store is slow. */
  static ServiceTls usual() {
    try {
      return of(null, null, null);
    } catch (GeneralSecurityException | SSLException e) {
      throw new IllegalStateException("TLS cannot be set up: " + e.getMessage(), e);
    }
  }

  SslContext towards(Target service) {
    return service.multiplexed() ? multiplexed : serial;
  }

  private static SslContext offering(SslContextBuilder builder, String... protocols)
      throws SSLException {
    return builder
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                Protocol.ALPN,
                SelectorFailureBehavior.NO_ADVERTISE,
                SelectedListenerFailureBehavior.ACCEPT,
                protocols))
        .build();
  }
}
