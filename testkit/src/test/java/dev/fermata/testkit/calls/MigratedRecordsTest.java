package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No workflow is moved to records that would abort it over what it already has. */
class MigratedRecordsTest {
  private static final String ACCOUNTS =
      """
      %s record Account(long cents[[, String note|]]) {}
      static final Channel<Account> ACCOUNTS = Channels.named("accounts", Account.class).at("");
      static Account less(Account it) { return new Account(it.cents() - 1[[, it.note()|]]); }
      """;

  private static final String DEBITS =
      "flow.put(ACCOUNTS, less(flow.take(ACCOUNTS))); return hold(flow, \"paid\");";

  private final Versions versions;

  MigratedRecordsTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members = ACCOUNTS.formatted("");
    versions.put("accounts", "{'cents': 9, 'note': 'vip'}");
  }

  @Test
  void aStagedPutThatWouldLoseAFieldIsRefused() {
    versions.start(DEBITS);

    assertThat(versions.migrate(false)).contains("could not commit", "note");
    assertThat(versions.migrate(true)).contains("could not commit");
    assertThat(versions.finish()).isEqualTo("paid");
  }

  @Test
  void soIsOneThatMayStillCome() {
    versions.start("flow.put(ACCOUNTS, less(hold(flow, flow.take(ACCOUNTS)))); return \"paid\";");

    assertThat(versions.migrate(false)).contains("a field that the new record lacks");
    assertThat(versions.finish()).isEqualTo("paid");
  }

  @Test
  void aRetiredFieldMayBeLost() {
    versions.members = ACCOUNTS.formatted("[[|@Retired(\"note\")]]");
    versions.start(DEBITS);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("paid");
  }

  @Test
  void aTupleThatIsPutBackAsItWasLosesNothing() {
    versions.start("flow.put(ACCOUNTS, flow.take(ACCOUNTS)); return hold(flow, \"seen\");");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("seen");
  }

  @Test
  void aMessageThatTheNewCodeWouldFailOnIsRefusedEvenWithRepeats() {
    versions.members =
        """
        record Mail([[String|int]] text) {}
        static final Mailbox<Mail, Nothing> MAIL = Mailbox.of("mail", Mail.class, Nothing.class);
        """;
    versions.start("hold(flow, 0); return \"\" + flow.receive(MAIL).body().text();");
    versions.send("mail", "{'text': 'old'}");

    assertThat(versions.migrate(true)).contains("cannot read the message mail/m");
    assertThat(versions.finish()).isEqualTo("old");
  }

  @Test
  void repeatsSkipOneWhoseMailboxIsGone() {
    versions.members =
        "[[static final Mailbox<Note, Nothing> MAIL = Mailbox.of(\"mail\", Note.class, Nothing.class);|]]";
    versions.start("hold(flow, 0); return [[flow.receive(MAIL).body().text()|\"new\"]];");
    versions.send("mail", "{'text': 'old'}");

    assertThat(versions.migrate(false)).contains("no mailbox");
    assertThat(versions.migrate(true)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new");
  }
}
