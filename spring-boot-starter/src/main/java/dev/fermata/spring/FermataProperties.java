package dev.fermata.spring;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/**
 * The settings under {@code fermata}.
 *
 * @param urls the HTTP addresses of some nodes
 * @param token a token for a secured cluster, from {@code fermata token}
 * @param authority the path of a secured cluster's {@code authority.pem}
 * @param namespace the one to act in, if that is not the token's
 * @param timeout how long the client repeats a request that gets no answer
 * @param useAdvertisedAddresses whether the client may also ask nodes that are not in {@code urls}.
 *     That can save a hop, whose gain was not measured. It is off because behind a proxy or in
 *     containers those addresses may lead to another cluster. Turn it on where the application
 *     shares the nodes' network. See journal/java-stack.md
 * @param services how the application's services are served
 * @param pull whether and how the application claims those calls instead
 * @param participants how its {@link FermataParticipant} methods use the database
 */
@ConfigurationProperties("fermata")
public record FermataProperties(
    @DefaultValue("http://127.0.0.1:7100") List<String> urls,
    @Nullable String token,
    @Nullable String authority,
    @Nullable String namespace,
    @DefaultValue("60s") Duration timeout,
    boolean useAdvertisedAddresses,
    @DefaultValue Services services,
    @DefaultValue Pull pull,
    @DefaultValue Participants participants) {

  /**
   * The settings under {@code fermata.pull}.
   *
   * @param enabled the services are deployed as {@code NAME=pull}, and the web server has none
   * @param concurrency how many calls of each service run at once
   * @param lease how long after this process has died its calls go to another
   */
  public record Pull(
      boolean enabled, @DefaultValue("16") int concurrency, @DefaultValue("30s") Duration lease) {}

  /**
   * The settings under {@code fermata.participants}.
   *
   * @param lockTimeout how long a prepare waits for its turn, and for each lock, before it gets 503
   * @param maxConcurrent how many prepares may have a connection. Keep it below the size of the
   *     pool, so that a crowd on one row leaves some for the rest of the application
   * @param retention for how long a call that has ended is known as a repeat. Keep it above the age
   *     of the oldest backup of the cluster that you would restore
   */
  public record Participants(
      @DefaultValue("2s") Duration lockTimeout,
      @DefaultValue("5") int maxConcurrent,
      @DefaultValue("90d") Duration retention) {}

  /**
   * The settings under {@code fermata.services}.
   *
   * @param path where the services are, below the application's context path
   * @param secrets the bearer tokens that nodes may send. Give two while you replace one
   * @param allowUnauthenticated serves whoever can connect, if there are no secrets. That saves
   *     handing out a secret. It is off because a stranger could then call the services. Turn it on
   *     only for a trial, or behind a proxy that checks callers. Nothing was measured, and the
   *     journal has no entry on it
   * @param maxRequestSize a larger request is refused with 413
   */
  public record Services(
      @DefaultValue("/fermata") String path,
      @DefaultValue List<String> secrets,
      boolean allowUnauthenticated,
      @DefaultValue("4MB") DataSize maxRequestSize) {

    @Override
    public String toString() {
      return "Services[path=" + path + "]";
    }
  }

  @Override
  public String toString() {
    return "FermataProperties[urls=%s, services=%s]".formatted(urls, services);
  }
}
