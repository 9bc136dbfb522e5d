package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migrated workflow keeps no finding that its new code could not have had. */
class MigratedMatchesTest {
  private static final String GRADES =
      """
      enum Grade { LOW, HIGH [[|, TOP]] }
      record Offer(Grade grade) {}
      static Pattern<Offer> good() {
        return Channels.named("offers", Offer.class).at("").where(Offer::grade, Is.atLeast(Grade.HIGH));
      }
      """;

  private static final String NAMES =
      """
      record Name(String text) { Name { [[|%s]] } }
      static final Channel<Name> NAMES = Channels.named("names", Name.class).at("");
      """;

  private static final String TIMES_OUT = "flow.take(%s, Duration.ofSeconds(1)).isPresent()";

  private final Versions versions;

  MigratedMatchesTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members = GRADES;
  }

  @ParameterizedTest
  @CsvSource({
    "a, A.take().[[or|and]](B.take())",
    "a b, A.take().[[and|or]](B.take())",
    "b, A.read().[[and|or]](B.read())",
    "a, [[A.take().and(A.take()).or(B.take())|A.take().or(A.take().and(B.take()))]]"
  })
  void aJoinAndAChoiceAreOtherMatches(String channels, String match) {
    for (var channel : channels.split(" ", -1)) {
      versions.put(channel, "{'text': ''}");
    }
    versions.start("return \"\" + hold(flow, flow.tryMatch(%s).isPresent());".formatted(match));

    assertThat(versions.migrate(true)).contains("the match has other alternatives");
  }

  @Test
  void aJoinFailsWhereAChoiceHasFoundNothing() {
    versions.start(
        "return \"[[old|new]] \" + hold(flow, flow.tryMatch(A.take().[[or|and]](B.take())).isPresent());");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[[false|true]]", "[[true|false]]"})
  void aChoiceNeedsThePrivateTuplesThatItHad(String puts) {
    versions.put("a", "{'text': ''}");
    versions.start(
        """
        var own = flow.privateChannel(Note.class);
        if (%s) flow.put(own, new Note(""));
        flow.await(own.take().or(A.take()));
        return hold(flow, "");
        """
            .formatted(puts));

    assertThat(versions.migrate(false)).contains("a private channel of the match has other tuples");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {"good() # ;", "A # [[|flow.put(A, new Note(\"\"));]]"})
  void aTimeoutThatTheNewCodeWouldNotHaveIsUndone(String pattern, String before) {
    versions.put("offers", "{'grade': 'TOP'}");
    versions.start(
        "%s return \"\" + tell(flow, hold(flow, %s));"
            .formatted(before, TIMES_OUT.formatted(pattern)));

    assertThat(versions.migrate(false)).isEmpty();
    if (pattern.equals("good()")) {
      versions.waiveTheSeal(); // The cut removes a call, so the tuple may be its reply.
    }
    assertThat(versions.finish()).isEqualTo("true");
    assertThat(versions.cluster.arrivals).hasSize(2);
  }

  @Test
  void behindADeedSuchATimeoutIsRefused() {
    versions.start(
        "return \"\" + hold(flow, tell(flow, %s));".formatted(TIMES_OUT.formatted("good()")));

    assertThat(versions.migrate(false))
        .contains("a match on offers that a call with side effects has followed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "flow.count(NAMES) # if (text.isBlank()) throw new IllegalArgumentException();",
        "flow.tryRead(NAMES.where(Name::text, \"ann\")) # text = text.toLowerCase();"
      })
  void soIsAMatchThatANewConstructorMayChange(String match, String fix) {
    versions.members = NAMES.formatted(fix);
    versions.put("names", "{'text': 'Ann'}");
    versions.put("names", "{'text': ''}");
    versions.start("return \"\" + hold(flow, tell(flow, %s));".formatted(match));

    assertThat(versions.migrate(false))
        .contains("a match on names that a call with side effects has followed");
  }

  @Test
  void aCountByTheSameRecordMayPrecedeADeed() {
    versions.members = NAMES.formatted("");
    versions.put("names", "{'text': 'Ann'}");
    versions.start("return \"[[old|new]] \" + tell(flow, flow.count(NAMES)) + hold(flow, \"\");");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new 1");
  }

  @Test
  void aTimeoutThatBothVersionsHaveIsKept() {
    versions.start(
        "[[|flow.put(B, new Note(\"\"));]] return \"\" + hold(flow, tell(flow, %s));"
            .formatted(TIMES_OUT.formatted("A")));

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("false");
    assertThat(versions.cluster.status("w").getRewinds()).isZero();
  }

  @Test
  void aTakeAfterACountIsNotMadeAgain() {
    versions.put("a", "{'text': 'committed'}");
    versions.start(
        """
        flow.count(A);
        [[|flow.put(A, new Note("own"));]]
        return hold(flow, tell(flow, flow.take(A).text()));
        """);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("committed");
    assertThat(versions.cluster.status("w").getRewinds()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flow.count(good())",
        "flow.readAll(good()).size()",
        "flow.tryRead(good()).stream().count()"
      })
  void aReportKeepsNoAbsenceThatItsNewTypesWouldNotSee(String figure) {
    versions.put("offers", "{'grade': 'TOP'}");
    assertThatAReportMustLookAgainFor(figure);
  }

  @Test
  void norOneThatItsNewConstructorWouldNot() {
    versions.members = "record Name(String text) { Name { [[|text = text.toLowerCase();]] } }";
    versions.put("names", "{'text': 'Ann'}");
    assertThatAReportMustLookAgainFor(
        "flow.tryRead(Channels.named(\"names\", Name.class).at(\"\").where(Name::text, \"ann\")).stream().count()");
  }

  @Test
  void aReportKeepsATupleThatItsNewTypesWouldFindToo() {
    versions.readOnly = true;
    versions.put("offers", "{'grade': 'HIGH'}");
    versions.start("return \"[[old|new]] \" + hold(flow, flow.read(good()).grade());");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new HIGH");
  }

  @Test
  void aReportThatHasMadeNoCallCountsAgain() {
    versions.readOnly = true;
    versions.put("a", "{'text': ''}");
    versions.start(
        "long all = flow.count(A); flow.sleep(Duration.ofSeconds(90)); return \"[[old|new]] \" + all;");
    versions.put("a", "{'text': ''}");

    assertThat(versions.migrate(false)).isEmpty();
    versions.cluster.pass(Duration.ofSeconds(40));
    assertThat(versions.cluster.result("w")).isEqualTo("new 2");
  }

  private void assertThatAReportMustLookAgainFor(String figure) {
    versions.readOnly = true;
    versions.start("return \"\" + hold(flow, %s);".formatted(figure));

    assertThat(versions.migrate(false)).contains("the count may be wrong");
    assertThat(versions.migrate(true)).isEmpty();
    assertThat(versions.finish()).isEqualTo("1");
  }
}
