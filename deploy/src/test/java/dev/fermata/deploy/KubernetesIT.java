package dev.fermata.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Helm installs the chart, and Kubernetes' real controllers act on it. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KubernetesIT {
  private static final String RELEASE =
      " fermata ./chart --set security.insecure=true --set noTokenStore=true";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  private static ControlPlane kubernetes;

  /** Answers the probe of every pod. */
  private static HttpServer nodes;

  private static volatile boolean settled;

  @BeforeAll
  static void install() throws Exception {
    kubernetes = new ControlPlane(scratch);
    assumeTrue(ControlPlane.isInstalled(), "needs Kubernetes' servers, etcd, Helm and jq");
    Files.createSymbolicLink(scratch.resolve("chart"), Path.of("helm/fermata").toAbsolutePath());
    nodes = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7100), 0);
    nodes.createContext(
        "/health/settled",
        exchange -> {
          exchange.sendResponseHeaders(settled ? 200 : 503, -1);
          exchange.close();
        });
    nodes.start();
    kubernetes.start();
    kubernetes.run("helm install" + RELEASE);
    kubernetes.await("three pods", () -> uids().size() == 3);
  }

  @AfterAll
  static void stop() {
    kubernetes.close();
    if (nodes != null) {
      nodes.stop(0);
    }
  }

  @Test
  void anUpgradeNeverTakesAPodWhileAnotherIsDown() throws Exception {
    setReady(1);
    setReady(2);
    var before = uids();
    var helm = kubernetes.serve("helm upgrade" + RELEASE + " --set image.tag=next");
    kubernetes.await("the hook", () -> !kubernetes.get("job/fermata-roll").isMissingNode());
    var pod = kubernetes.get("job/fermata-roll").at("/spec/template/spec");
    var roll = kubernetes.play(pod, pod.at("/containers/0"), Map.of());

    awaitReplacement(before.get(0));
    assertThat(uids()).as("while the first pod is down").contains(before.get(1), before.get(2));

    setReady(0);
    awaitLooks();
    assertThat(uids()).as("until it has settled").contains(before.get(1), before.get(2));

    settled = true;
    awaitReplacement(before.get(2));
    assertThat(uids()).as("while the last pod starts").contains(before.get(1));

    setReady(2);
    assertThat(roll.waitFor()).isZero();
    assertThat(uids()).doesNotContainAnyElementsOf(before);
    assertThat(helm.isAlive()).as("Helm waits for the job's status").isTrue();
  }

  @Test
  void aNodeGetsTheZoneOfItsMachine() throws Exception {
    Files.writeString(
        scratch.resolve("machine.yaml"),
        "kind: Node\napiVersion: v1\nmetadata: {name: m1, labels: {topology.kubernetes.io/zone: north}}");
    kubernetes.run("kubectl create -f machine.yaml");
    var pod = kubernetes.get("statefulset/fermata").at("/spec/template/spec");
    var volume = Files.createDirectory(scratch.resolve("machine"));

    var init = kubernetes.play(pod, pod.at("/initContainers/0"), Map.of("spec.nodeName", "m1"));

    assertThat(init.waitFor()).as(kubernetes.outputOf("zone")).isZero();
    assertThat(volume.resolve("zone")).hasContent("north");
    assertThat(pod.at("/containers/0/args").toString())
        .contains("--zone-file=/etc/fermata/machine/zone");
  }

  /** Also waits until the job has looked twice more, and so had time for a wrong step. */
  private static void awaitReplacement(String uid) throws Exception {
    kubernetes.await("a new pod", () -> !uids().contains(uid) && uids().size() == 3);
    awaitLooks();
  }

  private static void awaitLooks() throws Exception {
    long looks = looks();
    kubernetes.await("the job's next looks", () -> looks() >= looks + 2);
  }

  private static long looks() throws Exception {
    return kubernetes.outputOf("roll").lines().filter(line -> line.startsWith("Waiting")).count();
  }

  private static List<String> uids() throws Exception {
    var pods = kubernetes.get("pods").path("items").valueStream();
    return pods.map(pod -> pod.at("/metadata/uid").asText()).toList();
  }

  /** Says what its kubelet would, about a pod that has been ready for long. */
  private static void setReady(int pod) throws Exception {
    kubernetes.run(
        """
        kubectl patch pod fermata-%d --subresource=status --type=merge --patch
        {"status":{"phase":"Running","podIP":"127.0.0.1","conditions":[{"type":"Ready","status":"True","lastTransitionTime":"2020-01-01T00:00:00Z"}]}}
        """
            .formatted(pod));
  }
}
