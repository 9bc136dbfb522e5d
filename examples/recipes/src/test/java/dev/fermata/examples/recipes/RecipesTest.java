package dev.fermata.examples.recipes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.examples.recipes.Payment.Authorization;
import dev.fermata.examples.recipes.Payment.Captured;
import dev.fermata.examples.recipes.Payment.Charge;
import dev.fermata.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class RecipesTest {
  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(Catalog.class, Signature.class, Export.class, Payment.class)
          .changingEachMatch();

  @Test
  void aPaymentIsMadeOnceDespiteTrouble() {
    var authorize = cluster.stub(Payment.AUTHORIZE, Charge.class);
    authorize.refuseConnections(1).failWith(503, 2).answer(_ -> new Authorization("a1"));
    var capture = cluster.stub(Payment.CAPTURE, Authorization.class);
    capture.failWith(500, 20).answer(_ -> new Captured());

    cluster.start("pay", new Charge("visa", 950)).delivered();

    assertThat(authorize.keys()).hasSize(3).containsOnly(authorize.keys().getFirst());
    assertThat(capture.requests()).hasSize(21).containsOnly(new Authorization("a1"));
  }

  @Test
  void aDeclinedPaymentSaysWhy() {
    cluster.stub(Payment.AUTHORIZE, Charge.class).failWith(402, Map.of("X-Id", "7"), "expired", 1);
    assertThat(cluster.start("pay", new Charge("visa", 950)).abortReason())
        .isEqualTo("declined: expired");
  }

  @Test
  void aCaptureThatIsRefusedIsNotDelivered() {
    cluster.stub(Payment.AUTHORIZE, Charge.class).answer(_ -> new Authorization("a1"));
    cluster.stub(Payment.CAPTURE, Authorization.class).failWith(410, 1);
    assertThatThrownBy(() -> cluster.start("pay", new Charge("visa", 950)).delivered())
        .hasMessageContaining("bank/authorizations/{id}/capture: status 410");
  }

  @Test
  void aSearchReachesItsStubWhole() {
    var search = new Catalog.Search("a/b c", "ü&?=", "nb");
    var found = new Catalog.Found(List.of(new Catalog.Item("i7", 950)), 41);
    var catalog = cluster.stub(Catalog.SEARCH, Catalog.Search.class).answer(_ -> found);

    assertThat(cluster.start("search", search).result(Catalog.Found.class)).isEqualTo(found);
    assertThat(catalog.requests()).containsExactly(search);
  }

  @Test
  void theNotaryIsToldWhenNobodyWaits() {
    var notary = cluster.stub(Signature.SIGN, Signature.Document.class);
    var signing = cluster.start("sign", new Signature.Document("lease", "ann"));
    var call = notary.next();
    assertThat(call.isCancelled()).isFalse();

    cluster.skip(Duration.ofDays(8));
    assertThat(signing.abortReason()).isEqualTo("not-signed-in-time");
    assertThat(call.isCancelled()).isTrue();
  }

  @Test
  void aJobIsPolledUntilItIsDone() {
    cluster.stub(Export.BEGIN, Export.Wish.class).answer(_ -> new Export.Job("j1"));
    var poll = cluster.stub(Export.POLL, Export.Job.class);
    poll.answer(_ -> new Export.Progress(poll.requests().size() < 3 ? "running" : "done"));
    cluster.stub(Export.FETCH, Export.Job.class).answer(job -> new Export.Csv(job.id() + ",1"));

    assertThat(cluster.start("export", new Export.Wish("May")).result(String.class))
        .isEqualTo("j1,1");
    assertThat(poll.keys()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void theGuideShowsThisCode() throws IOException {
    var sources = new StringBuilder();
    try (var files = Files.walk(Path.of("src"))) {
      for (var file : files.filter(Files::isRegularFile).toList()) {
        sources.append(Files.readString(file));
      }
    }
    var guide = Files.readString(Path.of("../../docs/calling-services.md"));
    assertThat(Pattern.compile("(?s)```java\n(.*?)```").matcher(guide).results())
        .hasSize(5)
        .allSatisfy(block -> assertThat(sources).containsIgnoringWhitespaces(block.group(1)));
  }
}
