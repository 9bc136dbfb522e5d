package dev.fermata.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.security.Tokens.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  private final Tokens tokens = new Tokens(new byte[Tokens.KEY_BYTES], Set.of());
  private final String token = tokens.issue(Role.READ, "ann", NOW.plusSeconds(60));

  @Test
  void aWorkersTokenNamesItsServices() {
    var until = NOW.plusSeconds(60);
    var worker = tokens.issue(Role.WORK, "ann", until, null, List.of("pdf.v2", "mail"));

    assertThat(tokens.check(worker, NOW))
        .isEqualTo(new Verdict.Valid(Role.WORK, "ann", null, Set.of("pdf.v2", "mail")));
    assertThat(tokens.check(worker.replaceFirst("~", "~YQ~"), NOW))
        .isInstanceOf(Verdict.Invalid.class);
    assertThatThrownBy(() -> tokens.issue(Role.WORK, "ann", until))
        .hasMessageContaining("--service");
  }

  @Test
  void aTokenHasItsRoleUntilItExpires() {
    assertThat(tokens.check(token, NOW)).isEqualTo(new Verdict.Valid(Role.READ, "ann", null));
    assertThat(tokens.check(token, NOW.plusSeconds(60))).isInstanceOf(Verdict.Invalid.class);
  }

  @Test
  void aTokenCannotLeaveItsNamespace() {
    var buying = Namespace.named("buying");
    var confined = tokens.issue(Role.ADMIN, "ann", NOW.plusSeconds(60), buying);
    assertThat(tokens.check(confined, NOW)).isEqualTo(new Verdict.Valid(Role.ADMIN, "ann", buying));
    assertThat(tokens.check(confined.replace(".buying.", ".selling."), NOW))
        .isInstanceOf(Verdict.Invalid.class);
    assertThat(tokens.check(confined.replace(".buying.", "."), NOW))
        .isInstanceOf(Verdict.Invalid.class);
  }

  @Test
  void aReleaseWithoutNamespacesTakesOnlyTokensWithoutOne() throws Exception {
    assertThat(isSignedAsOfOld(token)).isTrue();
    assertThat(isSignedAsOfOld(tokens.issue(Role.READ, "ann", NOW, Namespace.named("buying"))))
        .isFalse();
  }

  /** Such a release checks the MAC of all that is before it, and then reads three fields. */
  private static boolean isSignedAsOfOld(String token) throws Exception {
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(new byte[Tokens.KEY_BYTES], "HmacSHA256"));
    var seal = mac.doFinal(token.substring(0, token.lastIndexOf('.')).getBytes(UTF_8));
    return token.endsWith(Base64.getUrlEncoder().withoutPadding().encodeToString(seal));
  }

  @Test
  void noChangeToATokenGoesUnnoticed() {
    assertThat(tokens.check(token.replace("read", "admin"), NOW))
        .isInstanceOf(Verdict.Invalid.class);
    for (int at = 0; at < token.length(); at++) {
      var changed = new StringBuilder(token);
      changed.setCharAt(at, (char) (token.charAt(at) ^ 1));
      assertThat(tokens.check(changed.toString(), NOW)).isInstanceOf(Verdict.Invalid.class);
      assertThat(tokens.check(token.substring(0, at), NOW)).isInstanceOf(Verdict.Invalid.class);
    }
  }

  @Test
  void aNodeHonoursItsOwnAuthoritysTokensUnlessTheyAreRevoked(@TempDir Path dir) throws Exception {
    var authority = new Authority(dir);
    var folder = authority.certify("db1.example", Authority.NODE_LIFETIME);
    Files.writeString(folder.resolve("revoked"), "bob\n");
    var node = Security.load(folder).tokens();
    var day = Duration.ofDays(1);

    assertThat(node.check(authority.token(Role.SUBMIT, "ann", day), Instant.now()))
        .isEqualTo(new Verdict.Valid(Role.SUBMIT, "ann", null));
    assertThat(node.check(authority.token(Role.SUBMIT, "bob", day), Instant.now()))
        .isEqualTo(new Verdict.Invalid("The token has been revoked."));
    assertThat(node.check(token, NOW)).isInstanceOf(Verdict.Invalid.class);
    assertThat(folder.resolve("authority.key")).doesNotExist();
    assertThat(Files.getPosixFilePermissions(folder.resolve("tokens.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
