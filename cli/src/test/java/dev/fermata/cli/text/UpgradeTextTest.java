package dev.fermata.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class UpgradeTextTest {
  @Test
  void aClusterOfOneReleaseOnlyNamesIt() {
    assertThat(UpgradeText.of(cluster(11, 11, 11, 11)))
        .isEqualTo("All nodes: Fermata 0.11, format 11.\n");
  }

  @Test
  void oneNodeCanGoBack() {
    assertThat(UpgradeText.of(cluster(11, 12, 11, 11)))
        .endsWith(
            """
            An upgrade is under way. The new release leads 0 of 2 groups.
            You can still go back: restart n1 with the old release.
            Next: restart n2 with the new release.
            """);
  }

  @Test
  void aMajorityCannotThoughItLeadsNothingYet() {
    assertThat(UpgradeText.of(cluster(11, 12, 12, 11))).contains("The only way back is a backup");
  }

  @Test
  void norCanTheLastNewNodeOfARaisedGroup() {
    assertThat(UpgradeText.of(cluster(12, 12, 11, 11)))
        .contains("leads 2 of 2", "The only way back is a backup");
  }

  @Test
  void withoutALeaderNoWayBackIsPromised() {
    var cluster = cluster(11, 12, 11, 11);
    cluster.withObjectProperty("sequencer").remove("format");

    assertThat(UpgradeText.of(cluster)).doesNotContain("back").contains("Next: wait");
  }

  @Test
  void aNodeThatIsDownComesFirst() {
    var cluster = cluster(12, 12, 12, 11);
    ((ObjectNode) cluster.path("nodes").get(0)).put("up", false);

    assertThat(UpgradeText.of(cluster)).contains("Next: start n1");
  }

  @Test
  void anOldNodeThatARaisedGroupWaitsForIsNext() {
    var cluster = cluster(12, 12, 12, 11, 11);
    cluster.withObjectProperty("sequencer").putObject("waiting").put("n4", "to become a voter");

    assertThat(UpgradeText.of(cluster)).endsWith("Next: restart n4 with the new release.\n");

    cluster.withObjectProperty("sequencer").withObjectProperty("waiting").put("n1", "for a copy");
    assertThat(UpgradeText.of(cluster)).contains("Next: wait");
  }

  private static ObjectNode cluster(int ofGroups, int... ofNodes) {
    var cluster = JsonNodeFactory.instance.objectNode().put("format", 11);
    var group = cluster.putObject("sequencer").put("format", ofGroups);
    for (int i = 0; i < ofNodes.length; i++) {
      var node = cluster.withArrayProperty("nodes").addObject().put("id", "n" + (i + 1));
      node.put("up", true).put("version", "0." + ofNodes[i]).put("maxFormat", ofNodes[i]);
      group.withArrayProperty("replicas").add(node.path("id"));
    }
    cluster.putArray("shards").add(group.deepCopy().put("id", 0));
    return cluster;
  }
}
