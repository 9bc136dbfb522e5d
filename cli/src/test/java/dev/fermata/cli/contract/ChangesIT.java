package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Http.json;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The change feed, over HTTP. */
@ExtendWith(Rig.Shared.class)
class ChangesIT {
  private final Http http;

  ChangesIT(Rig rig) {
    this.http = rig.http;
  }

  @Test
  void pagesFollowTheSerialOrderAndSplitNoCommit() {
    var first =
        commit(
            "fed-1",
            """
            {'put': [{'channel': 'fed', 'key': 'a', 'tuple': {'n': 1}, 'count': 3},
                     {'channel': 'fed', 'key': 'b', 'tuple': {'n': 2}},
                     {'channel': 'not-fed', 'key': 'a', 'tuple': {}}]}""");
    var second =
        commit(
            "fed-2",
            """
            {'take': [{'channel': 'fed', 'key': 'b', 'match': {}}],
             'put': [{'channel': 'fed', 'key': 'a', 'tuple': {'n': 2}}]}""");

    var page = http.get("/v1/changes?channel=fed&limit=1").is(200);
    assertThat(page.path("changes"))
        .isEqualTo(
            json(
                """
                [{'position': '@', 'workflow': 'fed-1', 'key': 'a', 'tuple': {'n': 1}, 'count': 3},
                 {'position': '@', 'workflow': 'fed-1', 'key': 'b', 'tuple': {'n': 2}, 'count': 1}]"""
                    .replace("@", first)));
    assertThat(page.path("next").asText()).isStrictlyBetween(first, second);

    var rest = http.get("/v1/changes?channel=fed&after=" + page.path("next").asText()).is(200);
    assertThat(rest.path("changes"))
        .isEqualTo(
            json(
                """
                [{'position': '@', 'workflow': 'fed-2', 'key': 'b', 'tuple': {'n': 2}, 'count': -1},
                 {'position': '@', 'workflow': 'fed-2', 'key': 'a', 'tuple': {'n': 2}, 'count': 1}]"""
                    .replace("@", second)));
    assertThat(http.get("/v1/changes?channel=fed&after=" + second).is(200).path("changes"))
        .isEmpty();
  }

  @Test
  void aLongPollEndsWithTheNextChangeOrElseWithALaterPosition() {
    var start = http.read("{'channel': 'polled'}").path("position").asText();
    var path = "/v1/changes?channel=polled&after=" + start;
    var poll = http.send("GET", path + "&wait=60s", "");

    var idle = http.get(path + "&wait=300ms").is(200);
    assertThat(idle.path("changes")).isEmpty();
    assertThat(idle.path("next").asText()).isGreaterThan(start);
    assertThat(poll).isNotDone();

    commit("polled-1", "{'put': [{'channel': 'polled', 'key': 'k', 'tuple': {}}]}");
    assertThat(poll.join().is(200).path("changes").findValuesAsText("workflow"))
        .containsExactly("polled-1");
  }

  @ParameterizedTest
  @CsvSource({
    "'',                                                Name the channel",
    "channel=,                                          needs a name",
    "channel=c&after=yesterday,                         must be a position",
    "channel=c&after=ffffffffffffffff-0000000000000000, in the future",
    "channel=c&limit=0,                                 from 1 to 10000",
    "channel=c&limit=many,                              from 1 to 10000",
    "channel=c&wait=soon,                               must be a duration",
  })
  void badInputIsExplained(String query, String explanation) {
    assertThat(http.get("/v1/changes?" + query).isProblem(400)).contains(explanation);
  }

  private String commit(String id, String body) {
    return http.transact(id, body).path("position").asText();
  }
}
