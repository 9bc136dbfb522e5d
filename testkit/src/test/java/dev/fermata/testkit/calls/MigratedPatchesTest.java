package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new patch is false exactly where the old program has been. */
class MigratedPatchesTest {
  private final Versions versions;

  MigratedPatchesTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.pausesOnFailure = true;
    versions.members =
        """
        static final Channel<Note> BOXES = Channels.named("boxes", Note.class).asStock().at("");
        static final Channel<Note> LIDS = Channels.named("lids", Note.class).asStock().at("");
        static String ask(Flow flow) { return [["old"|"" + flow.patched("new")]]; }
        static String fail() { throw new IllegalStateException(); }
        """;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tell(flow, 0); [[fail();|]] return hold(flow, ask(flow));",
        "tell(flow, 0); [[|try {]] fail(); [[|} catch (IllegalStateException e) {}]] return hold(flow, ask(flow));",
        "tell(flow, 0); [[flow.read(BOXES);|]] return hold(flow, ask(flow));",
        "tell(flow, 0); [[flow.fork(b -> b.read(BOXES)).join();|]] var it = ask(flow); return flow.fork(b -> hold(b, it)).join();",
        "tell(flow, 0); [[fail();|]] return hold(flow, flow.fork(b -> ask(b)).join());",
        "var it = flow.fork(b -> { [[b.read(BOXES);|]] return ask(b); }); tell(flow, 0); hold(flow, 0); return it.join();",
        "var it = flow.fork(b -> { tell(b, 0); [[fail();|]] return ask(b); }).join(); return hold(flow, it);",
        "var it = flow.fork(b -> { [[fail();|]] return ask(b); }); tell(flow, 0); hold(flow, 0); return it.join();"
      })
  void aPlaceThatTheOldProgramNeverCameToIsTrue(String body) {
    versions.start(body);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(finish()).isEqualTo("true");
  }

  @Test
  void soIsOneBehindASleepThatTheOperatorRemoves() {
    versions.start("[[flow.sleep(Duration.ofDays(1));|]] return hold(flow, ask(flow));");

    assertThat(versions.migrate(true)).isEmpty();
    assertThat(finish()).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tell(flow, 0); return hold(flow, ask(flow));",
        "var it = ask(flow); flow.read(BOXES); return hold(flow, it);",
        "var it = ask(flow); [[|flow.now();]] flow.read(BOXES); return hold(flow, it);",
        "var it = ask(flow); flow.fork(b -> b.read(BOXES)).join(); return hold(flow, it);",
        "var a = flow.fork(b -> b.read(BOXES)); var it = ask(flow); a.join(); return hold(flow, it);",
        "var it = flow.fork(b -> ask(b)).join(); return hold(flow, it);",
        "var it = ask(flow); tell(flow, 0); [[fail();|]] return hold(flow, it);",
        "var it = ask(flow); flow.fork(b -> [[fail()|\"\"]]).join(); return hold(flow, it);",
        "var it = flow.fork(b -> { var own = ask(b); b.read(BOXES); return own; }); [[flow.read(LIDS);|]] return hold(flow, it.join());",
        "try { return flow.fork(b -> { if (!ask(b).equals(\"true\")) fail(); return \"true\"; }).join(); } catch (IllegalStateException e) { return hold(flow, \"false\"); }"
      })
  void aPlaceThatItHasPassedIsFalse(String body) {
    versions.start(body);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(finish()).isEqualTo("false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return hold(flow, flow.fork(b -> { tell(b, 0); return %s; }).join());",
        "return hold(flow, flow.fork(a -> a.fork(b -> %s).join()).join());",
        "return hold(flow, flow.fork(b -> tell(b, %s)).join());",
        "var it = flow.fork(b -> %s); tell(flow, 0); return hold(flow, it.join());",
        "var it = flow.fork(b -> %s); tell(flow, 0); hold(flow, 0); return it.join();"
      })
  void aBranchThatHasFailedOnTheOldSideGetsTheNew(String body) {
    versions.start(body.formatted("(ask(b).equals(\"true\") ? \"mended\" : fail())"));

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(finish()).isEqualTo("mended");
  }

  private String finish() {
    versions.put("boxes", "{'text': ''}");
    return versions.finish();
  }
}
