package dev.fermata.cli.contract;

import static com.github.tomakehurst.wiremock.client.WireMock.anyUrl;
import static com.github.tomakehurst.wiremock.client.WireMock.okJson;
import static com.github.tomakehurst.wiremock.client.WireMock.post;
import static com.github.tomakehurst.wiremock.client.WireMock.postRequestedFor;
import static com.github.tomakehurst.wiremock.client.WireMock.status;
import static com.github.tomakehurst.wiremock.client.WireMock.urlEqualTo;
import static com.github.tomakehurst.wiremock.core.WireMockConfiguration.options;
import static dev.fermata.examples.requisition.Requisition.AMEND;
import static dev.fermata.examples.requisition.Requisition.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.tomakehurst.wiremock.WireMockServer;
import com.github.tomakehurst.wiremock.verification.LoggedRequest;
import dev.fermata.client.Client;
import dev.fermata.examples.requisition.Requisition.Amendment;
import dev.fermata.examples.requisition.Requisition.Decision;
import dev.fermata.examples.requisition.Requisition.Order;
import dev.fermata.examples.requisition.Requisition.Progress;
import dev.fermata.examples.requisition.Requisition.Receipt;
import dev.fermata.examples.requisition.Requisition.Request;
import dev.fermata.examples.requisition.Requisition.Total;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The example's JAR on real nodes. */
@ExtendWith(Rig.Shared.class)
class RequisitionIT {
  private static final Path JAR = Path.of("../examples/requisition/target/requisition.jar");

  private final Rig rig;
  @AutoClose private final Client client;

  @AutoClose("stop")
  private final WireMockServer services =
      new WireMockServer(options().bindAddress("127.0.0.1").dynamicPort());

  RequisitionIT(Rig rig) throws IOException {
    this.rig = rig;
    services.start();
    services.stubFor(post(anyUrl()).willReturn(okJson("{\"ref\": \"r\"}")));
    services.stubFor(post("/pack").willReturn(status(202)));
    var url = "http://127.0.0.1:" + services.port();
    client = Client.of(rig.cluster.urls());
    client
        .admin()
        .deploy(Files.readAllBytes(JAR), Map.of("mail", url, "bank", url, "warehouse", url));
  }

  @Test
  void itIsFoundAmendedApprovedAndPaidFor() {
    rig.http.transact(
        "chairs", "{'put': [{'channel': 'supplies', 'key': 'chair', 'tuple': {}, 'count': 6}]}");
    client.start("req-1", "requisition", new Request("ann", "chair", 5, 100, List.of("dana")));
    firstRequestTo("/ask");
    assertThat(inboxOfDana()).containsExactly("req-1");

    assertThat(client.ask("req-1", AMEND, "1", new Amendment(3))).isEqualTo(new Total(3, 300));
    assertThat(client.status("req-1").progress(Progress.class)).map(Progress::cents).hasValue(300L);
    client.ask("req-1", DECIDE, "1", new Decision("dana", true));
    var packing = firstRequestTo("/pack");
    assertThat(inboxOfDana()).isEmpty();
    assertThatThrownBy(() -> client.ask("req-1", AMEND, "2", new Amendment(1)))
        .hasMessage("It is already approved.");

    client.reply(packing.getHeader("Fermata-Reply-Token"), new Receipt("p1"));
    assertThat(client.result("req-1", Order.class).total()).isEqualTo(new Total(3, 300));
    assertThat(firstRequestTo("/capture").getBodyAsString()).contains("\"cents\":300");
    assertThat(firstRequestTo("/ended").getBodyAsString()).contains("committed");
  }

  private List<String> inboxOfDana() {
    return rig.http
        .get("/v1/workflows?state=running&label.approver=dana")
        .is(200)
        .findValuesAsText("id");
  }

  private LoggedRequest firstRequestTo(String path) {
    var pattern = postRequestedFor(urlEqualTo(path));
    Await.require("a request to " + path, () -> !services.findAll(pattern).isEmpty());
    return services.findAll(pattern).getFirst();
  }
}
