package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The file of credentials, as people save it. */
class ServiceCredentialsTest {
  private static final String LINE = "http://bank.example Api-Key: secret\r\n";

  private static final Target BANK = Target.parse("http://bank.example");

  @TempDir private Path folder;

  @Test
  void itMayBeginWithAByteOrderMark() throws IOException {
    var file = Files.writeString(folder.resolve("headers"), "\uFEFF" + LINE);

    assertThat(ServiceCredentials.read(file).of(Target.parse("http://bank.example")))
        .extracting(ServiceCredentials.Header::value)
        .containsExactly("secret");
  }

  @Test
  void aCommentIsNoPartOfACredential() throws IOException {
    assertThat(read("# old\r\n\r\nhttp://bank.example Api-Key: se#cret\t# since May\r\n").of(BANK))
        .extracting(ServiceCredentials.Header::value)
        .containsExactly("se#cret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          namespaces buying;          namespaces warehouse
          Api-Key: s3cr3t;            api-key: other
          for a,b Api-Key: s3cr3t;    for b Api-Key: other
          Authorization: Bearer s3cr3t; oauth http://login.example/token client_id=a client_secret=s3cr3t
          sign hmac-sha256 secret=s3cr3t {body}; sign hmac-sha256 secret=other {body}
          """)
  void theOrderOfLinesNeverDecidesWhoseSecretIsSent(String one, String other) {
    assertThatThrownBy(
            () -> read("http://bank.example " + one + "\nh2c://BANK.example:80/ " + other))
        .hasMessageContainingAll("Line 2 of " + folder, "contradicts line 1", "for NAMESPACE")
        .hasMessageNotContaining("s3cr3t");
  }

  @Test
  void eachNamespaceMayHaveItsOwnAccountAtOneUrl() throws IOException {
    var credentials =
        read(
            """
            http://bank.example for buying,sales Api-Key: of-buying
            http://bank.example for warehouse Api-Key: of-warehouse
            http://bank.example Api-Key: of-default
            """);

    assertThat(values(credentials, "buying", "")).containsExactly("of-buying");
    assertThat(values(credentials, "sales", "")).containsExactly("of-buying");
    assertThat(values(credentials, "warehouse", "")).containsExactly("of-warehouse");
    assertThat(values(credentials, "default", "")).containsExactly("of-default");
    assertThat(values(credentials, "guests", "")).isEmpty();
  }

  @Test
  void ofNestedCredentialsOnlyTheClosestIsSent() throws IOException {
    var credentials =
        read(
            """
            http://bank.example/cards authorization: Bearer cards
            http://bank.example Authorization: Bearer all
            http://bank.example Tenant: shop
            http://bank.example/loans oauth http://login.example/token client_id=a client_secret=b
            http://bank.example/loans/old Authorization: Bearer old
            """);

    assertThat(values(credentials, "default", "/cards")).containsExactly("Bearer cards", "shop");
    assertThat(values(credentials, "default", "/loans")).containsExactly("shop");
    assertThat(credentials.closest(OAuthClient.class, bank("/loans"))).isNotNull();
    assertThat(values(credentials, "default", "/loans/old")).containsExactly("Bearer old", "shop");
    assertThat(credentials.closest(OAuthClient.class, bank("/loans/old"))).isNull();
  }

  @ParameterizedTest
  @CsvSource({"/b2c/token?p=s3cr3t, b2c/token?p=s3cr3t", "/?p=s3cr3t, ?p=s3cr3t", "'', ''"})
  void aTokenUrlKeepsItsQueryAndNeverShowsIt(String rest, String target) throws IOException {
    var line = "http://bank.example oauth http://login.example%s client_id=a client_secret=b";

    var client =
        Objects.requireNonNull(read(line.formatted(rest)).closest(OAuthClient.class, BANK));

    assertThat(client.tokenRequest().target()).isEqualTo(target);
    assertThat(client.toString()).startsWith("http://login.example/").doesNotContain("s3cr3t");
  }

  private static Target bank(String path) {
    return Target.parse("http://bank.example" + path);
  }

  private static List<String> values(ServiceCredentials all, String namespace, String path) {
    return all.usableBy(Namespace.named(namespace)).of(bank(path)).stream()
        .map(ServiceCredentials.Header::value)
        .toList();
  }

  /** The example in RFC 9421, B.2.5. */
  @Test
  void aSignatureIsThatOfTheStandard() throws IOException {
    var credentials =
        read(
            """
            https://example.com sign hmac-sha256 \
            secret64=uzvJfB4u3N0Jy4T7NZ75MDVcr8zSTInedJtkgcu46YW4XByzNJjxBdtjUkdJPBtbmHhIDi6pcl8jsasjlTMtDQ== \
            "date": Tue, 20 Apr 2021 02:07:55 GMT\\n"@authority": {host}\\n"content-type": application/json\\n\
            "@signature-params": ("date" "@authority" "content-type");created={timestamp};keyid="test-shared-secret"
            https://example.com Signature: sig-b25=:{signature.base64}:
            """);

    assertThat(signed(credentials, Target.parse("https://example.com")))
        .containsExactly("sig-b25=:pxcQw6G3AjtMBQjwo8XzkZf/bws5LelbaMk5rGIGtE8=:");
  }

  @ParameterizedTest
  @CsvSource({"rsa-v1_5-sha256, RSA, ' -digest sha256'", "ed25519, ED25519, ''"})
  void openSslVerifiesASignatureByAKey(String algorithm, String kind, String digest)
      throws Exception {
    RealServers.openssl(folder, "genpkey -out key.pem -algorithm " + kind);
    var credentials =
        read(
            """
            http://bank.example sign %s key=key.pem {method} {path} {query}\\n{date}\\n{body}
            http://bank.example X-Signature: {signature.hex}
            """
                .formatted(algorithm));

    Files.write(
        folder.resolve("signature"), HexFormat.of().parseHex(signed(credentials, BANK).getFirst()));
    Files.writeString(
        folder.resolve("text"), "POST /pay to=ann\nTue, 20 Apr 2021 02:07:53 GMT\n{path} €");
    assertThat(
            RealServers.openssl(
                folder,
                "pkeyutl -verify -inkey key.pem -rawin -in text -sigfile signature" + digest))
        .contains("Verified Successfully");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          sign md5 secret=s3cr3t {body};           rsa-v1_5-sha256, ecdsa-p256-sha256
          sign ed25519 secret=s3cr3t {body};       no key for ed25519
          sign hmac-sha256 secret64=s3cr3t! {body}; Base64
          sign hmac-sha256 secret=s3cr3t {bdoy};   {bdoy}
          sign hmac-sha256 secret=s3cr3t {body};   a header with {signature.hex}
          sign hmac-sha256 s3cr3t;                 not of the form
          X-Signature: s3cr3t {signature.hex};     needs both
          tls certificate=headers;                 key=FILE
          tls authority=gone.pem;                  gone.pem
          tls authority=headers;                   cannot be used
          oauth s3cr3t;                            TOKEN_URL
          """)
  void aMistakeIsNamedWithItsLineAndNoSecret(String line, String cause) {
    assertThatThrownBy(() -> read("\nhttps://bank.example " + line))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("Line 2 of " + folder, cause)
        .hasMessageNotContaining("s3cr3t");
  }

  @Test
  void aKeyFileIsReadAgainOnceItHasSettled() throws Exception {
    RealServers.openssl(folder, "genpkey -out key.pem -algorithm ED25519");
    var first =
        read(
            "http://bank.example sign ed25519 key=key.pem {body}\nhttp://bank.example S: {signature.hex}");
    var watcher = new CredentialsWatcher(folder.resolve("headers"), false);

    Files.delete(folder.resolve("key.pem"));
    watcher.poll();
    watcher.poll();
    RealServers.openssl(folder, "genpkey -out key.pem -algorithm ED25519");
    watcher.poll();
    assertThat(signed(watcher.get(), BANK)).isEqualTo(signed(first, BANK));
    watcher.poll();
    assertThat(signed(watcher.get(), BANK)).isNotEqualTo(signed(first, BANK));
  }

  @Test
  void quotesAroundASigningSecretAreNoPartOfIt() throws IOException {
    var lines =
        "http://bank.example sign hmac-sha256 secret=%s {body}\nhttp://bank.example S: {signature.hex}";

    assertThat(signed(read(lines.formatted("\"s3cr3t\"")), BANK))
        .isEqualTo(signed(read(lines.formatted("s3cr3t")), BANK));
  }

  private ServiceCredentials read(String text) throws IOException {
    return ServiceCredentials.read(Files.writeString(folder.resolve("headers"), text));
  }

  private static List<String> signed(ServiceCredentials credentials, Target service) {
    var post =
        new Post(
            "bank",
            "",
            "pay?to=ann",
            "w",
            "key",
            "token",
            "",
            ByteString.copyFromUtf8("{path} €"),
            0);
    return Objects.requireNonNull(credentials.closest(Signer.class, service))
        .fill(credentials.of(service), service, post, Instant.ofEpochSecond(1_618_884_473))
        .stream()
        .map(ServiceCredentials.Header::value)
        .toList();
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() throws IOException {
    var file = Files.writeString(folder.resolve("headers"), LINE, UTF_16);

    assertThatThrownBy(() -> ServiceCredentials.read(file))
        .hasMessageContaining(file + " is not text in UTF-8");
  }
}
