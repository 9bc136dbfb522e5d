package dev.fermata.node.security;

import dev.fermata.core.tuple.Namespace;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** One cluster's certificate authority and token-signing key, in a folder that no node needs. */
public final class Authority {
  public static final Duration NODE_LIFETIME = Duration.ofDays(825);

  private static final Duration OWN_LIFETIME = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Folder folder;
  private final InstantSource clock;

  public Authority(Path folder) {
    this(folder, InstantSource.system());
  }

  Authority(Path folder, InstantSource clock) {
    this.folder = new Folder(folder);
    this.clock = clock;
  }

  public boolean exists() {
    return folder.has(Folder.AUTHORITY);
  }

  /**
   * Returns the path of the authority's certificate, which clients must trust. It is not secret.
   */
  public Path certificate() {
    return folder.path().resolve(Folder.AUTHORITY);
  }

  /** Returns a client's TLS context, which trusts only this authority. */
  public SSLContext trust() {
    return Security.clientOf(folder);
  }

  public String token(Role role, String holder, Duration lifetime) {
    return token(role, holder, lifetime, null);
  }

  /** With a namespace, the token is confined to that. */
  public String token(Role role, String holder, Duration lifetime, @Nullable Namespace namespace) {
    return token(role, holder, lifetime, namespace, List.of());
  }

  /** The role {@code work} needs the services whose calls it may claim. */
  public String token(
      Role role,
      String holder,
      Duration lifetime,
      @Nullable Namespace namespace,
      List<String> services) {
    if (folder.revocations().holders().contains(holder)) {
      throw new IllegalArgumentException(
          "The holder '%s' is revoked, and so would this token be. Choose another name."
              .formatted(holder));
    }
    return new Tokens(folder.tokensKey(), Set.of())
        .issue(role, holder, clock.instant().plus(lifetime), namespace, services);
  }

  public void revokeHolder(String holder) {
    if (!holder.matches(Tokens.HOLDER)) {
      throw new IllegalArgumentException("A holder's name has 1 to 64 letters, digits, _ and -.");
    }
    revoke(holder);
  }

  public void revokeCertificate(Path file) {
    try {
      var certificate = Pem.certificates(TextFiles.read(file)).getFirst();
      if (certificate.getBasicConstraints() >= 0) {
        throw new GeneralSecurityException("it is an authority's");
      }
      certificate.verify(Pem.certificates(folder.read(Folder.AUTHORITY)).getFirst().getPublicKey());
      revoke(Revocations.lineFor(certificate));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(
          "%s is no node's certificate from the authority in %s (%s)."
              .formatted(file, folder.path(), e),
          e);
    }
  }

  /** Appends the line to the authority's revocation list and to each host's copy. */
  private void revoke(String line) {
    if (!folder.has(Folder.AUTHORITY_KEY)) {
      throw new IllegalArgumentException(
          folder.path() + " holds no authority. Give the folder that 'fermata certify' made.");
    }
    folder.addRevocations(line);
    try (var children = Files.list(folder.path())) {
      children
          .map(Folder::new)
          .filter(host -> host.has(Folder.CERTIFICATE))
          .forEach(host -> host.addRevocations(line));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list " + folder.path() + ": " + e, e);
    }
  }

  /** Returns the folder in which {@link #certify} puts a host's files. */
  public Path folderOf(String host) {
    if (!isAddress(host) && !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw new IllegalArgumentException("'" + host + "' is neither a host name nor an address.");
    }
    return folder.path().resolve(host);
  }

  /** Gives a host a new key and certificate, after creating the authority if there is none. */
  public Path certify(String host, Duration lifetime) {
    var node = new Folder(folderOf(host));
    try {
      if (!exists()) {
        create();
      }
      var keys = newKeys();
      var certificate = nodeCertificate(host, keys.getPublic(), lifetime);
      node.write(Folder.KEY, Pem.of("PRIVATE KEY", keys.getPrivate().getEncoded()));
      node.write(Folder.CERTIFICATE, certificate);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException(
          "Cannot certify %s with the authority in %s: %s".formatted(host, folder.path(), e), e);
    }
    node.write(Folder.AUTHORITY, folder.read(Folder.AUTHORITY));
    node.write(Folder.TOKENS_KEY, folder.read(Folder.TOKENS_KEY));
    if (folder.has(Folder.REVOKED)) {
      node.addRevocations(folder.read(Folder.REVOKED));
    }
    return node.path();
  }

  private void create() throws GeneralSecurityException, IOException, OperatorCreationException {
    if (folder.has(Folder.AUTHORITY_KEY) || folder.has(Folder.TOKENS_KEY)) {
      throw new IllegalArgumentException(
          "%s has an authority's keys, but no %s. Copy it back from a host's folder, or use an empty folder for a new authority."
              .formatted(folder.path(), Folder.AUTHORITY));
    }
    var keys = newKeys();
    var name = new X500Principal("CN=Fermata cluster " + randomHex(4));
    var ids = new JcaX509ExtensionUtils();
    var own =
        draft(name, name, keys.getPublic(), OWN_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(
                Extension.subjectKeyIdentifier,
                false,
                ids.createSubjectKeyIdentifier(keys.getPublic()));
    folder.write(Folder.TOKENS_KEY, randomHex(Tokens.KEY_BYTES) + "\n");
    folder.write(Folder.AUTHORITY_KEY, Pem.of("PRIVATE KEY", keys.getPrivate().getEncoded()));
    // This file is written last, so that an interrupted creation is never taken for a whole one.
    folder.write(Folder.AUTHORITY, sign(own, keys.getPrivate()));
  }

  private String nodeCertificate(String host, PublicKey key, Duration lifetime)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    var own = Pem.certificates(folder.read(Folder.AUTHORITY)).getFirst();
    var name = new GeneralName(isAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var ids = new JcaX509ExtensionUtils();
    var node =
        draft(own.getSubjectX500Principal(), new X500Principal("CN=Fermata node"), key, lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                ids.createAuthorityKeyIdentifier(own.getPublicKey()));
    return sign(node, Pem.anyKey(folder.read(Folder.AUTHORITY_KEY), own));
  }

  private X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime) {
    var now = clock.instant();
    var from = Date.from(now.minus(CLOCK_SLACK));
    var until = Date.from(now.plus(lifetime));
    var serial = new BigInteger(127, RANDOM).add(BigInteger.ONE);
    return new JcaX509v3CertificateBuilder(issuer, serial, from, until, subject, key);
  }

  private static String sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return Pem.of("CERTIFICATE", draft.build(signer).getEncoded());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static boolean isAddress(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private static String randomHex(int bytes) {
    var random = new byte[bytes];
    RANDOM.nextBytes(random);
    return HexFormat.of().formatHex(random);
  }
}
