package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

/** The README's known issues about the matching of values. */
class KnownValueBugsTest {
  @Test
  @KnownBug(number = 28, failsWith = "tuples that would be read so")
  void aValueThatAConstructorWouldChangeIsMatched() {
    var cluster = TestCluster.of(Mailing.class);
    cluster.put(Channels.named("list", Mailing.Typed.class).at(""), new Mailing.Typed("Ann@x.org"));

    assertThat(cluster.start("count", new Mailing.Typed("ann@x.org")).result(Long.class))
        .as("tuples that would be read so")
        .isOne();
  }

  @Test
  @KnownBug(number = 28, failsWith = "The constructor of Address has changed")
  void aValueThatAConstructorHasChangedIsMatched() {
    expectOne("addresses");
  }

  @Test
  @KnownBug(number = 28, failsWith = "A tuple with fields was read")
  void aRecordWithoutComponentsMatchesATupleWithFields() {
    expectOne("units");
  }

  private static void expectOne(String type) {
    var cluster = TestCluster.of(Mailing.class);
    cluster.put(Channels.named("list", Mailing.Typed.class).at(""), new Mailing.Typed("Ann@x.org"));

    assertThat(cluster.start(type, new Mailing.Unit()).result(Long.class))
        .as("tuples that equal the one read")
        .isOne();
  }
}
