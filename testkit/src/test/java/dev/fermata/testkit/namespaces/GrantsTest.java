package dev.fermata.testkit.namespaces;

import static dev.fermata.testkit.namespaces.Shopper.APPROVE;
import static dev.fermata.testkit.namespaces.Shopper.OWN_STOCK;
import static dev.fermata.testkit.namespaces.Shopper.SHIP;
import static dev.fermata.testkit.namespaces.Shopper.SOURCES;
import static dev.fermata.testkit.namespaces.Shopper.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.library.Hashes;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.namespaces.Shopper.Source;
import dev.fermata.testkit.namespaces.Shopper.Unit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a workflow may do with another namespace's channel. */
class GrantsTest {
  private static final Unit UNIT = new Unit();

  private final TestCluster cluster = stocked("buying");

  private static TestCluster stocked(String namespace) {
    var cluster = TestCluster.resumingAtEveryWait(Shopper.class).in(namespace);
    cluster.put(STOCK.at("i7"), UNIT);
    return cluster;
  }

  @ParameterizedTest(name = "{0} needs one of {1}")
  @CsvSource({
    "read, read take",
    "count, read take",
    "peek, read take",
    "put, put",
    "take, take",
    "takeAll, take",
    "reserve, take"
  })
  void eachUseNeedsItsRight(String type, String enough) {
    for (var right : List.of("read", "put", "take")) {
      var granted = stocked("buying");
      granted.grant(STOCK, right);
      var run = granted.start(type, UNIT);
      if (enough.contains(right)) {
        run.committed();
      } else {
        assertThat(run.paused().getReason()).isEqualTo("forbidden");
        assertThat(granted.count(STOCK.at("i7"))).isOne();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"buying", "default"})
  void aForbiddenWorkflowGoesOnOnceItIsGrantedAndResumed(String namespace) {
    var any = stocked(namespace);
    var run = any.start("take", UNIT);
    assertThat(run.paused().getDetail())
        .contains("fermata grant warehouse stock --to " + namespace);
    run.resume();
    assertThat(run.paused().getReason()).isEqualTo("forbidden");

    any.grant(STOCK, "take");
    run.resume();
    run.committed();
    assertThat(any.count(STOCK.at("i7"))).isZero();
    assertThat(any.count(OWN_STOCK.at("i7"))).isOne();
  }

  @Test
  void aRevocationStopsAWaitingWorkflowBeforeItsNextCall() {
    var boss = cluster.stub(APPROVE, Unit.class);
    var post = cluster.stub(SHIP, Unit.class).answer(_ -> UNIT);
    cluster.grant(STOCK, "take");
    var run = cluster.start("buy", UNIT);
    var approval = boss.next();
    cluster.revoke(STOCK, "take");
    approval.answer(UNIT);
    assertThat(run.paused().getReason()).isEqualTo("forbidden");
    assertThat(post.requests()).isEmpty();

    cluster.failOver();
    cluster.grant(STOCK, "take");
    run.resume();
    run.committed();
    assertThat(boss.requests()).hasSize(1);
    assertThat(post.requests()).hasSize(1);
  }

  @Test
  void aBlockedWorkflowGetsNoTupleThatComesAfterARevocation() {
    cluster.take(STOCK.at("i7"), UNIT, 1);
    cluster.grant(STOCK, "read");
    var run = cluster.start("read", UNIT);
    cluster.skip(Duration.ofMinutes(1));
    cluster.revoke(STOCK, "read");
    cluster.put(STOCK.at("i7"), UNIT);
    assertThat(run.paused().getReason()).isEqualTo("forbidden");
  }

  @Test
  void aStaleViewThatLeadsToAForbiddenChannelIsRewound() {
    var boss = cluster.stub(APPROVE, Unit.class);
    cluster.grant(STOCK, "read");
    cluster.put(SOURCES.at(""), new Source("closed"));
    var run = cluster.start("followSource", UNIT);
    var approval = boss.next();
    cluster.take(SOURCES.at(""), new Source("closed"), 1);
    cluster.put(SOURCES.at(""), new Source("warehouse"));
    approval.answer(UNIT);
    assertThat(run.result(String.class)).isEqualTo("warehouse");
  }

  @ParameterizedTest
  @ValueSource(strings = {"buying", "default"})
  void namingTheOwnNamespaceMakesNoSecondChannel(String namespace) {
    var any = stocked(namespace);
    any.put(OWN_STOCK.at("i7"), UNIT);
    assertThat(any.start("takeTwice", new Source(namespace)).result(Boolean.class)).isFalse();
  }

  @Test
  void aChildHasItsParentsNamespace() {
    var child = cluster.start("delegate", UNIT).result(String.class);
    cluster.skip(Duration.ofMinutes(1));
    assertThat(child).matches("t~[0-9a-f-]{36}");
    assertThat(cluster.find(child).paused().getDetail()).contains("--to buying");
    assertThat(cluster.paused()).containsExactly(child);
  }

  /** A program may have put this text into a request, and so into a call's key. */
  @Test
  void aChannelThatNamesNoNamespacePrintsNone() {
    assertThat(OWN_STOCK).hasToString("Channels[name=stock, type=" + Unit.class + "]");
    assertThat(OWN_STOCK.at("i7"))
        .hasToString("Channel[name=stock, key=i7, type=" + Unit.class + ", shared=true]");
  }

  @Test
  void norDoesItHashOne() {
    int type = Hashes.of(Unit.class);
    int name = "stock".hashCode();
    assertThat(Hashes.of(OWN_STOCK)).isEqualTo(31 * name + type);
    int upToType = 31 * (31 * name + "i7".hashCode()) + type;
    assertThat(Hashes.of(OWN_STOCK.at("i7"))).isEqualTo(31 * upToType + Boolean.hashCode(true));
  }

  @Test
  void aDeclarationAsStockOutlastsANamespaceAndChangesNoHashOrText() {
    var plain = OWN_STOCK.in("shop").at("i7");
    var declared = OWN_STOCK.asStock().in("shop").at("i7");

    assertThat(plain.isStock()).isFalse();
    assertThat(declared.isStock()).isTrue();
    assertThat(Hashes.of(declared)).isEqualTo(Hashes.of(plain));
    assertThat(declared).hasToString(plain.toString());
  }
}
