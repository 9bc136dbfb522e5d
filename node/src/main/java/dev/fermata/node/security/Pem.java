package dev.fermata.node.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Certificates and keys as text. A node's own need only the JDK, so that it starts quickly. */
public final class Pem {
  private static final Base64.Encoder LINES = Base64.getMimeEncoder(64, new byte[] {'\n'});

  private Pem() {}

  static String of(String label, byte[] der) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, LINES.encodeToString(der));
  }

  public static List<X509Certificate> certificates(String pem) throws GeneralSecurityException {
    var in = new ByteArrayInputStream(pem.getBytes(US_ASCII));
    var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
    if (all.isEmpty()) {
      throw new GeneralSecurityException("a file holds no certificate");
    }
    return all.stream().map(X509Certificate.class::cast).toList();
  }

  /** Reads a key as OpenSSL writes it in any version: PKCS #8, PKCS #1 or SEC 1. */
  public static PrivateKey anyKey(String pem) throws GeneralSecurityException {
    try (var parser = new PEMParser(new StringReader(pem))) {
      for (var part = parser.readObject(); part != null; part = parser.readObject()) {
        if ((part instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : part)
            instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    } catch (IOException | IllegalStateException | IllegalArgumentException e) {
      throw new GeneralSecurityException("a key is damaged", e);
    }
    throw new GeneralSecurityException("a file holds no key in PEM that needs no password");
  }

  /** The same, for a key that must be this certificate's. */
  public static PrivateKey anyKey(String pem, X509Certificate owner)
      throws GeneralSecurityException {
    var key = anyKey(pem);
    var probe =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    probe.initSign(key);
    probe.update(owner.getEncoded());
    var signature = probe.sign();
    probe.initVerify(owner.getPublicKey());
    probe.update(owner.getEncoded());
    if (!probe.verify(signature)) {
      throw new GeneralSecurityException("a key is not its certificate's");
    }
    return key;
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
