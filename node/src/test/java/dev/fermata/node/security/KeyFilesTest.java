package dev.fermata.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's files as ordinary tools and people save them. */
class KeyFilesTest {
  @TempDir private Path dir;
  private Folder folder;

  @BeforeEach
  void certify() {
    folder = new Folder(new Authority(dir).certify("db1.example", Duration.ofDays(1)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl pkcs12 -export -in node.pem -inkey node.key -passout pass:x"
            + " | openssl pkcs12 -passin pass:x -nodes >new; cp new node.key; cp new node.pem",
        "openssl pkey -in node.key -traditional >new; mv new node.key",
        "openssl pkey -in node.key -text >new; mv new node.key",
        "openssl x509 -in node.pem -text >new; mv new node.pem",
        "openssl crl2pkcs7 -nocrl -certfile authority.pem >new; mv new authority.pem",
        "cat node.pem node.key >new; cp new node.key; cp new node.pem",
        "cat node.key node.pem >new; cp new node.key; cp new node.pem",
        "sed -i -e '1i # renewed in May by Zoë' -e '$a # ask Ann' *.pem *.key",
        "sed -i -e '1s/^/\\xef\\xbb\\xbf/' -e 's/$/\\r/' *.pem *.key",
        "sed -i 's/$/  /' *.pem *.key",
        "for f in *.pem *.key; do printf %s \"$(cat $f)\" >new; mv new $f; done",
        "tr a-f A-F <tokens.key >new; mv new tokens.key",
      })
  void theyMeanTheSame(String saving) throws Exception {
    var before = Identity.read(folder);
    var tokensKey = folder.tokensKey();

    run(saving);

    var after = Identity.read(folder);
    assertThat(after.chain()).isEqualTo(before.chain());
    assertThat(after.authorities()).isEqualTo(before.authorities());
    assertThat(folder.tokensKey()).isEqualTo(tokensKey);
  }

  @Test
  void aKeyWithAPasswordIsRefusedForThat() throws Exception {
    run("openssl pkey -in node.key -aes256 -passout pass:secret >new; mv new node.key");

    assertThatThrownBy(() -> Identity.read(folder)).hasMessageContaining("password");
  }

  @ParameterizedTest
  @ValueSource(strings = {Folder.CERTIFICATE, Folder.KEY, Folder.AUTHORITY})
  void aFileThatIsCutShortIsRefused(String name) throws Exception {
    folder.write(name, folder.read(name).substring(0, 100));

    assertThatThrownBy(() -> Identity.read(folder))
        .isInstanceOf(GeneralSecurityException.class)
        .hasMessageContaining("damaged");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a1b2c", "A1B2C", "0A1B2C", "0a:1b:2c", "serial=0A1B2C", "\t0xa1b2c # old"})
  void aSerialIsRevokedHoweverItIsSpelt(String serial) {
    var revoked = Revocations.parse("Certificate " + serial + "\r\nann\ncertificate xyz\n");

    assertThat(revoked.certificates()).containsExactly("certificate a1b2c");
    assertThat(revoked.holders()).containsExactly("ann");
    assertThat(revoked.unclear()).isEqualTo(List.of("certificate xyz"));
  }

  private void run(String script) throws Exception {
    var shell = new ProcessBuilder("sh", "-ec", script).directory(folder.path().toFile());
    var process = shell.redirectErrorStream(true).start();
    var output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
