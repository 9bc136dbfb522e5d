package dev.fermata.node.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A node's certificate and key, and the authorities that it trusts. */
record Identity(List<X509Certificate> chain, PrivateKey key, List<X509Certificate> authorities) {
  static Identity read(Folder folder) throws GeneralSecurityException {
    var chain = Pem.certificates(folder.read(Folder.CERTIFICATE));
    var key = Pem.anyKey(folder.read(Folder.KEY), chain.getFirst());
    var identity = new Identity(chain, key, Pem.certificates(folder.read(Folder.AUTHORITY)));
    if (identity.expiry().isBefore(Instant.now())) {
      throw new GeneralSecurityException("its certificate expired at " + identity.expiry());
    }
    if (chain.getFirst().getSubjectAlternativeNames() == null) {
      throw new GeneralSecurityException("its certificate names no host");
    }
    return identity;
  }

  Instant expiry() {
    return chain.getFirst().getNotAfter().toInstant();
  }

  /** Throws if the certificate does not name this host, since peers and clients would refuse it. */
  void requireFor(String host) throws GeneralSecurityException {
    var hosts =
        chain.getFirst().getSubjectAlternativeNames().stream()
            .map(name -> String.valueOf(name.get(1)))
            .toList();
    if (hosts.stream().noneMatch(named -> named.contains("*") || isSame(named, host))) {
      throw new IllegalArgumentException(
          "The certificate is for %s, but --host is %s. Give --security that host's own folder."
              .formatted(String.join(", ", hosts), host));
    }
  }

  /** Throws if the certificate is not valid under the authorities, since peers would refuse it. */
  void requireTrusted() throws GeneralSecurityException, IOException {
    try {
      TlsContexts.trusting(authorities, Set.of())
          .checkClientTrusted(chain.toArray(X509Certificate[]::new), key.getAlgorithm());
    } catch (GeneralSecurityException e) {
      throw new GeneralSecurityException(
          "its certificate is not valid under " + Folder.AUTHORITY, e);
    }
  }

  private static boolean isSame(String named, String host) {
    var address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? named.equalsIgnoreCase(host)
        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(named));
  }

  @Override
  public String toString() {
    return Revocations.lineFor(chain.getFirst()); // Never the key.
  }
}
