package dev.fermata.node.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemReader;

/**
 * Certificates and keys in PEM. As for OpenSSL, a file may have text and other parts around them.
 */
public final class Pem {
  private static final Base64.Encoder LINES = Base64.getMimeEncoder(64, new byte[] {'\n'});

  private static final List<String> CERTIFICATE_LABELS =
      List.of("CERTIFICATE", "X509 CERTIFICATE", "PKCS7");

  private Pem() {}

  static String of(String label, byte[] der) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, LINES.encodeToString(der));
  }

  public static List<X509Certificate> certificates(String pem) throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var all = new ArrayList<X509Certificate>();
    try (var reader = new PemReader(new StringReader(pem))) {
      for (var part = reader.readPemObject(); part != null; part = reader.readPemObject()) {
        if (CERTIFICATE_LABELS.contains(part.getType())) {
          factory
              .generateCertificates(new ByteArrayInputStream(part.getContent()))
              .forEach(it -> all.add((X509Certificate) it));
        }
      }
    } catch (IOException | IllegalStateException e) {
      throw new GeneralSecurityException("a certificate is damaged", e);
    }
    if (all.isEmpty()) {
      throw new GeneralSecurityException("a file holds no certificate");
    }
    return List.copyOf(all);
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
              case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    probe.initSign(key);
    probe.update(owner.getEncoded());
    var signature = probe.sign();
    probe.initVerify(owner.getPublicKey());
    probe.update(owner.getEncoded());
    if (!probe.verify(signature)) {
      throw new GeneralSecurityException("its key is not its certificate's");
    }
    return key;
  }
}
