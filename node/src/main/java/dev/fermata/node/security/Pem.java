package dev.fermata.node.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Certificates and PKCS #8 keys as text, with the JDK alone, so that a node starts quickly. */
final class Pem {
  private static final Base64.Encoder LINES = Base64.getMimeEncoder(64, new byte[] {'\n'});

  private Pem() {}

  static String of(String label, byte[] der) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, LINES.encodeToString(der));
  }

  static List<X509Certificate> certificates(String pem) throws GeneralSecurityException {
    var in = new ByteArrayInputStream(pem.getBytes(US_ASCII));
    var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
    if (all.isEmpty()) {
      throw new GeneralSecurityException("a file holds no certificate");
    }
    return all.stream().map(X509Certificate.class::cast).toList();
  }

  /** The key that goes with a certificate. */
  static PrivateKey key(String pem, X509Certificate owner) throws GeneralSecurityException {
    try {
      var der = Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
      return KeyFactory.getInstance(owner.getPublicKey().getAlgorithm())
          .generatePrivate(new PKCS8EncodedKeySpec(der));
    } catch (IllegalArgumentException | InvalidKeySpecException e) {
      throw new GeneralSecurityException("a key is not its certificate's, in PKCS #8", e);
    }
  }
}
