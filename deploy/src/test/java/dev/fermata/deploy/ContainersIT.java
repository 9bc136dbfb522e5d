package dev.fermata.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.marcnuri.helm.Helm;
import com.marcnuri.helm.TemplateCommand;
import dev.fermata.client.json.JsonValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

/**
 * Runs the very command lines of the Compose file and of the chart, as processes. Each container's
 * name becomes a loopback address, and each volume or bucket a folder.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@EnabledOnOs(value = OS.LINUX, disabledReason = "needs more than one loopback address")
class ContainersIT {
  private static final Helm CHART = new Helm(Path.of("helm/fermata").toAbsolutePath());
  private static final String STORE = "s3://shop/tokens?region=here";
  private static final int EXIT_ON_SIGTERM = 143;

  private final String subnet = "127.77." + ThreadLocalRandom.current().nextInt(256) + ".1";

  @TempDir private Path scratch;
  private Processes processes;

  @BeforeEach
  void prepare() throws IOException {
    Files.createDirectory(scratch.resolve("tokens"));
    processes = new Processes(scratch.resolve("nodes.log"));
  }

  @AfterEach
  void stop() {
    processes.close();
  }

  @Test
  void theChartIsSoundAndRefusesBadValues() {
    var lint = CHART.lint().strict().call();
    assertThat(lint.isFailed()).as("%s", lint.getMessages()).isFalse();

    assertThatThrownBy(chart()::call).hasMessageContaining("Set either security.secret");
    assertThatThrownBy(chart().set("security.secret", "s").set("security.insecure", true)::call)
        .hasMessageContaining("Set either security.secret");
    assertThatThrownBy(chart().set("security.insecure", true).set("replicas", 5)::call)
        .hasMessageContaining("replicas");
  }

  @Test
  void theChartRequiresATokenStoreForSeveralNodesUnlessToldOtherwise() {
    assertThatThrownBy(withoutStore()::call).hasMessageContaining("Set either tokenStore");
    assertThatThrownBy(withoutStore().set("noTokenStore", true).set("tokenStore", STORE)::call)
        .hasMessageContaining("Set either tokenStore");
    assertThatThrownBy(withoutStore().set("tokenStore", "file:/var/lib/fermata/tokens")::call)
        .hasMessageContaining("tokenStore");
    assertThat(withoutStore().set("noTokenStore", true).call()).doesNotContain("--token-store");
    assertThat(withoutStore().set("nodes", 1).call()).doesNotContain("--token-store");
  }

  @Test
  void theComposeFilesNodesFormAClusterAndSurviveAFullStop() throws Exception {
    var services = yaml(Files.readString(Path.of("compose.yaml"))).getFirst().path("services");
    var nodes = new ArrayList<List<String>>();
    for (int n = 1; n <= 3; n++) {
      var command = composeCommand(services, "n" + n);
      nodes.add(List.of(localise(command, n).split(" ")));
    }
    check(nodes, composeCommand(services, "init"), " --cluster http://" + subnet + "2:7100");
  }

  @Test
  void theChartsPodsFormASecuredClusterAndSurviveAFullStop() throws Exception {
    var manifests = chart().set("security.secret", "s").call();
    var pod =
        yaml(manifests).stream()
            .filter(it -> it.path("kind").asText().equals("StatefulSet"))
            .findFirst()
            .orElseThrow()
            .at("/spec/template/spec");
    var secrets = scratch.resolve("secrets");
    processes.run("certify --dir %s --hosts %s".formatted(secrets, addresses("")));
    mountSecret(pod.findValue("items"), secrets);

    var nodes = new ArrayList<List<String>>();
    for (int n = 0; n < 3; n++) {
      var words = pod.at("/containers/0/args").valueStream().map(JsonNode::asText);
      var command =
          words
              .collect(Collectors.joining(" "))
              .replace("$(POD_NAME)", "fermata-" + n)
              .replace("$(POD_ZONE)", n == 0 ? "" : "zone-" + n)
              .replaceAll("fermata-(\\d)\\.shop\\.svc", subnet + "$1");
      assertThat(command).contains("--zone=");
      nodes.add(List.of(localise(command, n).split(" ")));
    }
    var token = scratch.resolve("token");
    Files.writeString(token, processes.run("token --role admin --dir " + secrets));
    var access =
        " --cluster https://%s0:7100 --authority %s/authority.pem --token-file %s"
            .formatted(subnet, secrets, token);
    check(nodes, "init --shards 2 --peers " + addresses(":7101") + access, access);
  }

  private void check(List<List<String>> nodes, String init, String access) throws Exception {
    var patiently = " --patience 120";
    var running = new ArrayList<Process>();
    for (var node : nodes) {
      running.add(processes.start(node));
    }
    processes.run(init + patiently);
    processes.run("put stock i7 {} --count 41" + access + patiently);

    running.forEach(Process::destroy);
    for (var process : running) {
      assertThat(process.waitFor()).isIn(0, EXIT_ON_SIGTERM);
    }
    for (var node : nodes) {
      processes.start(node);
    }
    assertThat(processes.run("read stock" + access + patiently)).containsPattern("i7.*41|41.*i7");
  }

  /** Lays the files out as the pod's volume would, from the keys that the guide's Secret has. */
  private void mountSecret(JsonNode items, Path secrets) throws IOException {
    Files.createFile(secrets.resolve("revoked"));
    for (var item : items) {
      var source = item.path("key").asText().replaceAll("fermata-(\\d)", subnet + "$1/node");
      var target = scratch.resolve("security").resolve(item.path("path").asText());
      Files.createDirectories(target.getParent());
      Files.copy(secrets.resolve(source), target);
    }
  }

  private String composeCommand(JsonNode services, String service) {
    return services
        .path(service)
        .path("command")
        .asText()
        .replaceAll("(?<!--id )\\bn(\\d)\\b", subnet + "$1");
  }

  private String localise(String command, int node) {
    return command
        .replace("0.0.0.0", subnet + node)
        .replace(STORE, "file:/srv/fermata-tokens")
        .replace("/srv/fermata-tokens", scratch.resolve("tokens").toString())
        .replace("/var/lib/fermata", scratch.resolve("volume" + node).toString())
        .replace("/etc/fermata", scratch.toString());
  }

  private String addresses(String port) {
    return IntStream.range(0, 3).mapToObj(n -> subnet + n + port).collect(Collectors.joining(","));
  }

  private static TemplateCommand chart() {
    return template().set("tokenStore", STORE);
  }

  private static TemplateCommand withoutStore() {
    return template().set("security.insecure", true);
  }

  private static TemplateCommand template() {
    return CHART.template().withName("fermata").withNamespace("shop").withKubeVersion("1.35.0");
  }

  private static List<JsonNode> yaml(String text) {
    return StreamSupport.stream(new Yaml().loadAll(text).spliterator(), false)
        .map(JsonValues::toJson)
        .toList();
  }
}
