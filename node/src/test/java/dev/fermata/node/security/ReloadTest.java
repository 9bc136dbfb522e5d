package dev.fermata.node.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.node.security.Tokens.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReloadTest {
  private static final String HOST = "db1.example";
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir private Path dir;
  private Authority authority;
  private Path folder;
  private Security security;
  private String token;

  @BeforeEach
  void load() {
    authority = new Authority(dir.resolve("ours"));
    folder = authority.certify(HOST, YEAR);
    security = Security.load(folder);
    token = authority.token(Role.READ, "ann", YEAR);
  }

  @ParameterizedTest
  @CsvSource({
    "ours,   db2.example, node.key,          its key is not its certificate's",
    "ours,   db2.example, node.key node.pem, is for db2.example",
    "theirs, db1.example, node.key node.pem, not valid under authority.pem",
    "theirs, db1.example, authority.pem,     not valid under authority.pem",
  })
  void aBadCertificateIsNotUsedAndDelaysNoRevocation(
      String signer, String host, String files, String problem) throws IOException {
    var before = security.certificate();
    var other = new Authority(dir.resolve(signer)).certify(host, YEAR);
    for (var file : files.split(" ", -1)) {
      Files.copy(other.resolve(file), folder.resolve(file), REPLACE_EXISTING);
    }
    authority.revokeHolder("ann");

    assertThat(security.reload(HOST)).singleElement().asString().contains(problem);
    assertThat(security.certificate()).isEqualTo(before);
    assertThat(accepts()).isFalse();
  }

  @Test
  void aNewKeyEndsAllTokensAndADamagedOneNone() throws IOException {
    Files.writeString(folder.resolve("tokens.key"), "half");
    assertThat(security.reload(HOST)).singleElement().asString().contains("damaged");
    assertThat(accepts()).isTrue();

    Files.writeString(folder.resolve("tokens.key"), "0".repeat(64));
    assertThat(security.reload(HOST)).isEmpty();
    assertThat(accepts()).isFalse();
  }

  @Test
  void aListThatIsBeingCopiedRevokesNoLess() throws IOException {
    var watcher = new SecurityWatcher(security, HOST, new AuditLog(dir.resolve("log"), 9, 999));
    authority.revokeHolder("ann");
    watcher.poll();
    watcher.poll();
    Files.writeString(folder.resolve("revoked"), "");
    watcher.poll();
    assertThat(accepts()).isFalse();

    watcher.poll();
    assertThat(accepts()).isTrue();
  }

  /** An authority dates its certificates back by a day. */
  @Test
  void aCertificateThatComesEarlyIsUsedOnceItIsValid() throws InterruptedException {
    var watcher = new SecurityWatcher(security, HOST, new AuditLog(dir.resolve("log"), 9, 999));
    var before = security.certificate();
    var ahead = InstantSource.offset(InstantSource.system(), Duration.ofDays(1).plusSeconds(2));
    new Authority(dir.resolve("ours"), ahead).certify(HOST, YEAR);
    watcher.poll();
    watcher.poll();

    Thread.sleep(Duration.ofMillis(2_100));
    watcher.poll();

    assertThat(security.certificate()).isNotEqualTo(before);
  }

  @Test
  void aListThatIsMissingRevokesNoLess() throws IOException {
    authority.revokeHolder("ann");
    assertThat(security.reload(HOST)).isEmpty();
    Files.delete(folder.resolve("revoked"));

    var problems = security.reload(HOST);
    assertThat(accepts()).isFalse();
    assertThat(problems).singleElement().asString().contains("is missing");
  }

  @Test
  void anAuthorityThatLacksItsCertificateKeepsItsKeys() throws IOException {
    var key = dir.resolve("ours/authority.key");
    var before = Files.readString(key);
    Files.delete(authority.certificate());

    assertThatThrownBy(() -> authority.certify("db2.example", YEAR))
        .hasMessageContaining("Copy it back");
    assertThat(key).hasContent(before);
  }

  @Test
  void aLineThatMeansNothingIsReported() throws IOException {
    Files.writeString(folder.resolve("revoked"), "bob, eve\nann # left in May\n");
    assertThat(security.reload(HOST)).singleElement().asString().contains("neither");
    assertThat(accepts()).isFalse();
  }

  @Test
  void aListMayBeginWithAByteOrderMark() throws IOException {
    Files.writeString(folder.resolve("revoked"), "\uFEFFann\r\n");
    assertThat(security.reload(HOST)).isEmpty();
    assertThat(accepts()).isFalse();
  }

  @Test
  void onlyThisAuthoritysNodesCanBeRevoked() {
    var foreign = new Authority(dir.resolve("theirs")).certify(HOST, YEAR).resolve("node.pem");
    assertThatThrownBy(() -> authority.revokeCertificate(foreign))
        .hasMessageContaining("no node's");
    assertThatThrownBy(() -> authority.revokeCertificate(authority.certificate()))
        .hasMessageContaining("an authority's");
    assertThatThrownBy(() -> new Authority(folder).revokeHolder("ann"))
        .hasMessageContaining("holds no authority");
  }

  private boolean accepts() {
    return security.tokens().check(token, Instant.now()) instanceof Verdict.Valid;
  }
}
