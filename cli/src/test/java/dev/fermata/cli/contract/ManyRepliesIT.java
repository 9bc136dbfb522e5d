package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** One request that posts many answers. */
@ExtendWith(Rig.Shared.class)
class ManyRepliesIT {
  private static final String YES = "{'ref': 'boss', 'approved': true}";

  private final Rig rig;

  ManyRepliesIT(Rig rig) {
    this.rig = rig;
  }

  @Test
  void eachReplyGetsWhatItWouldGetAlone() {
    var good = approvalOf("many-good");
    var unreadable = approvalOf("many-unreadable");
    var late = approvalOf("many-late");
    rig.http.delete("/v1/workflows/many-late").is(200);

    var replies =
        String.join(
            ", ",
            reply(good, YES),
            reply(unreadable, "{'approved': 'perhaps'}"),
            reply(late, YES),
            reply("no-token", YES));
    var results = rig.http.post("/v1/replies", "{'replies': [" + replies + "]}").is(200);

    assertThat(results.findValuesAsText("status")).containsExactly("200", "400", "410", "404");
    assertThat(rig.http.ending("many-good").path("state").asText()).isEqualTo("committed");
  }

  @Test
  void aMalformedRequestRecordsNothing() {
    var token = approvalOf("many-malformed");
    var replies = "{'replies': [" + reply(token, YES) + ", {'tokn': 'x'}]}";

    assertThat(rig.http.post("/v1/replies", replies).isProblem(400)).contains("tokn");
    assertThat(rig.http.post("/v1/replies/" + token, YES).is(200))
        .isEqualTo(Http.json("{'repeat': false}"));
  }

  private String approvalOf(String order) {
    rig.stock(order);
    rig.http.put("/v1/workflows/" + order, Rig.purchase(order)).is(202);
    return rig.services.approvalPath(order).substring("/v1/replies/".length());
  }

  private static String reply(String token, String body) {
    return "{'token': '%s', 'body': %s}".formatted(token, body);
  }
}
