package dev.fermata.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * Kubernetes' own API server and controllers, on the loopback address, with one namespace. There is
 * no kubelet, so no container runs, and a test says which pods are ready.
 */
final class ControlPlane implements AutoCloseable {
  private record Result(int status, String output) {}

  private final List<Process> started = new ArrayList<>();
  private final Path folder;
  private int port;

  static boolean isInstalled() {
    var path = List.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator));
    return Stream.of("etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "jq")
        .allMatch(tool -> path.stream().anyMatch(it -> Files.isExecutable(Path.of(it, tool))));
  }

  ControlPlane(Path folder) {
    this.folder = folder;
  }

  void start() throws Exception {
    port = freePort();
    var etcd = "http://127.0.0.1:" + freePort();
    var token = UUID.randomUUID();
    Files.writeString(folder.resolve("tokens"), token + ",admin,admin,system:masters\n");
    Files.writeString(
        folder.resolve("config"),
        """
        current-context: test
        contexts: [{name: test, context: {cluster: test, user: test, namespace: shop}}]
        users: [{name: test, user: {token: %s}}]
        clusters:
          - {name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: apiserver.crt}}
        """
            .formatted(token, port));
    run("openssl genrsa -out accounts.key 2048");
    serve(
        "etcd --unsafe-no-fsync --listen-client-urls=%s --advertise-client-urls=%s --listen-peer-urls=http://127.0.0.1:%d"
            .formatted(etcd, etcd, freePort()));
    serve(
        """
        kube-apiserver --etcd-servers=%s --bind-address=127.0.0.1 --secure-port=%d
        --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=.
        --token-auth-file=tokens --authorization-mode=RBAC --service-cluster-ip-range=10.0.0.0/24
        --service-account-issuer=test --service-account-key-file=accounts.key
        --service-account-signing-key-file=accounts.key
        """
            .formatted(etcd, port));
    await("the API server", () -> attempt("kubectl get --raw /readyz").status() == 0);
    serve(
        "kube-controller-manager --kubeconfig=config --leader-elect=false --secure-port=0"
            + " --controllers=statefulset,disruption,serviceaccount");
    run("kubectl create namespace shop");
  }

  /** Runs a command whose words are separated by spaces. It must succeed. Returns its output. */
  String run(String command) throws Exception {
    var result = attempt(command);
    assertThat(result.status()).as("%s: %s", command, result.output()).isZero();
    return result.output();
  }

  /** Starts such a command. Its output goes to a file with its name. */
  Process serve(String command) throws IOException {
    var words = words(command);
    return launch(builder(words), words.getFirst());
  }

  /** An object such as {@code pod/fermata-0}, or a missing node. */
  JsonNode get(String object) throws Exception {
    return new ObjectMapper().readTree(run("kubectl get --ignore-not-found -o json " + object));
  }

  /**
   * Starts a container's command as a process, with its pod's service account. This folder stands
   * for {@code /etc/fermata}, and gets the output under the container's name.
   */
  Process play(JsonNode pod, JsonNode container, Map<String, String> fields) throws Exception {
    var account = Files.createTempDirectory(folder, "account");
    var token = run("kubectl create token " + pod.path("serviceAccountName").asText());
    Files.writeString(account.resolve("token"), token);
    Files.copy(folder.resolve("apiserver.crt"), account.resolve("ca.crt"));
    var builder =
        builder(
            container
                .path("command")
                .valueStream()
                .map(JsonNode::asText)
                .map(
                    it ->
                        it.replace(
                            "/var/run/secrets/kubernetes.io/serviceaccount", account.toString()))
                .map(it -> it.replace("/etc/fermata", folder.toString()))
                .toList());
    var environment = builder.environment();
    environment.put("KUBERNETES_SERVICE_HOST", "127.0.0.1");
    environment.put("KUBERNETES_SERVICE_PORT", Integer.toString(port));
    for (var variable : container.path("env")) {
      var field = variable.at("/valueFrom/fieldRef/fieldPath").asText();
      environment.put(
          variable.path("name").asText(),
          fields.getOrDefault(field, variable.path("value").asText()));
    }
    return launch(builder, container.path("name").asText());
  }

  String outputOf(String name) throws IOException {
    return Files.readString(folder.resolve(name + ".log"));
  }

  void await(String what, Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).as("tries while waiting for %s; see %s", what, folder).isLessThan(400);
      Thread.sleep(200);
    }
  }

  private Result attempt(String command) throws Exception {
    var process = builder(words(command)).start();
    var output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }

  private Process launch(ProcessBuilder builder, String name) throws IOException {
    started.add(builder.redirectOutput(folder.resolve(name + ".log").toFile()).start());
    return started.getLast();
  }

  /** None of the user's settings are passed on, since they could name a real cluster. */
  private ProcessBuilder builder(List<String> words) {
    var builder = new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("HOME", folder.toString());
    builder.environment().put("KUBECONFIG", folder.resolve("config").toString());
    return builder;
  }

  private static List<String> words(String command) {
    return List.of(command.strip().split("\\s+"));
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  @Override
  public void close() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
