package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.port.CallTransport.Post;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The request for a token that an {@code oauth} line leads to. */
class OAuthLineTest {
  private static final String SERVER = "http://login.example/token ";
  private static final String CLIENT = SERVER + "client_id=a client_secret=s3cr3t ";

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          resource=urn:pay resource=urn:books; resource=urn%3Apay&resource=urn%3Abooks
          audience=x audience=y;               audience=x&audience=y
          scope=pay+read tokens=shared;        scope=pay+read
          scope="pay read" auth=basic;         scope=pay+read
          scope='c++';                         scope=c%2B%2B
          resource=urn:a+b bearer_type=x;      resource=urn%3Aa%2Bb
          """)
  void itsParametersArriveAsTheyWereWritten(String words, String form) throws IOException {
    assertThat(requestOf(CLIENT + words).body().toStringUtf8())
        .isEqualTo("grant_type=client_credentials&" + form);
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "post", "client_secret_post"})
  void theSecretMayGoInTheForm(String auth) throws IOException {
    var request = requestOf(CLIENT + "auth=" + auth);

    assertThat(request.body().toStringUtf8())
        .isEqualTo("grant_type=client_credentials&client_id=a&client_secret=s3cr3t");
    assertThat(request.http().getHeadersList())
        .noneMatch(it -> it.getName().equals("authorization"));
  }

  /** RFC 6749, section 2.3.1, has both parts form-encoded first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          "s3cr3t";   s3cr3t
          's3 cr3t';  s3+cr3t
          '"s3"';     %22s3%22
          s3"c+r:3t'; s3%22c%2Br%3A3t%27
          """)
  void quotesAroundASecretAreNoPartOfIt(String written, String sent) throws IOException {
    var headers =
        requestOf(SERVER + "client_id=a client_secret=" + written).http().getHeadersList();

    assertThat(headers.getLast().getValue())
        .isEqualTo("Basic " + Base64.getEncoder().encodeToString(("a:" + sent).getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        CLIENT + "scope=pay scope=read; 'scope' twice",
        CLIENT + "client_secret=s3cr3t; 'client_secret' twice",
        CLIENT + "auth=s3cr3t; auth=basic or auth=body",
        CLIENT + "tokens=s3cr3t; tokens=shared or tokens=per-node",
        CLIENT + "s3cr3t; not NAME=VALUE",
        SERVER + "client_id=a client_secret=\"s3cr3t; not closed",
        SERVER + "client_id=a client_secret=\"s3cr3t #1\"; begins a comment",
        SERVER + "client_secret=s3cr3t; client_id=ID",
        "http://login.example/token#s3cr3t client_id=a client_secret=b; fragment",
        "http://a:s3cr3t@login.example client_id=a client_secret=b; password"
      })
  void aMistakeIsNamedWithItsLineAndNoSecret(String line, String cause) {
    assertThatThrownBy(() -> requestOf(line))
        .hasMessageContainingAll("Line 1 of " + folder, cause)
        .hasMessageNotContaining("s3cr3t");
  }

  @Test
  void oneOfSeveralNodesMustSayWhetherTokensAreShared() throws IOException {
    var file = save(CLIENT);
    assertThatThrownBy(() -> new CredentialsWatcher(file, true))
        .hasMessageContainingAll("Line 1 of " + folder, "tokens=shared or tokens=per-node");

    var said = new CredentialsWatcher(save(CLIENT + "tokens=per-node"), true);
    assertThat(clientIn(said.get()).sharing()).isEqualTo(OAuthClient.Sharing.PER_NODE);
  }

  private Post requestOf(String line) throws IOException {
    return clientIn(ServiceCredentials.read(save(line))).tokenRequest();
  }

  private static OAuthClient clientIn(ServiceCredentials credentials) {
    var bank = Target.parse("http://bank.example");
    return Objects.requireNonNull(credentials.closest(OAuthClient.class, bank));
  }

  private Path save(String line) throws IOException {
    return Files.writeString(folder.resolve("credentials"), "http://bank.example oauth " + line);
  }
}
