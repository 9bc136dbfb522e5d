package dev.fermata.verification.driver;

import dev.fermata.node.local.Plan;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Where a {@link Rig} runs.
 *
 * @param scratch the folder under which a rig makes its own, for data, logs and histories
 * @param keep whether that folder stays even after a run in which nothing went wrong
 * @param plan the cluster to start in a given folder
 * @param existing the nodes of a cluster to use, and not start one
 * @param stubsHost this machine's address, as the nodes reach it
 * @param callScheme how the nodes call the stubs: "h2c", or "http" for HTTP/1.1. With "pull", the
 *     stubs claim their calls
 * @param loops the event loops of the driver, and those of the stubs
 */
public record Setup(
    Path scratch,
    boolean keep,
    Function<Path, Plan> plan,
    List<URI> existing,
    String stubsHost,
    String callScheme,
    int loops) {

  /** Three nodes on free ports of this machine. */
  public static Setup local(Path scratch) {
    return new Setup(
        scratch, false, folder -> Plan.of(folder).port(0), List.of(), "127.0.0.1", "h2c", 1);
  }

  public Setup with(UnaryOperator<Plan> change) {
    return new Setup(scratch, keep, plan.andThen(change), existing, stubsHost, callScheme, loops);
  }
}
