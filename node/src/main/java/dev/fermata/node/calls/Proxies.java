package dev.fermata.node.calls;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the forward proxy for a service, by the usual settings: the JVM's properties, or else the
 * variables that curl and Go obey. As in Go and the JDK, loopback never goes through a proxy.
 */
public final class Proxies {
  public static final Proxies NONE = new Proxies(Map.of());

  /** Variables and properties together. Only the names of the latter have dots. */
  private final Map<String, String> settings;

  Proxies(Map<String, String> settings) {
    this.settings = settings;
  }

  public static Proxies ofThisProcess() {
    var settings = new HashMap<>(System.getenv());
    System.getProperties()
        .forEach((name, value) -> settings.put(name.toString(), value.toString()));
    return new Proxies(settings);
  }

  /**
   * Returns null for a service that is reached directly.
   *
   * @throws IllegalArgumentException if the setting that applies names no usable proxy
   */
  public @Nullable Proxy of(Target service) {
    var scheme = service.secure() ? "https" : "http";
    var host = settings.getOrDefault(scheme + ".proxyHost", "");
    var url = variable(scheme + "_proxy");
    if ((host.isEmpty() && url.isEmpty()) || isExempt(service)) {
      return null;
    } else if (host.isEmpty()) {
      return Proxy.parse(url, scheme + "_proxy");
    }
    var port = settings.getOrDefault(scheme + ".proxyPort", service.secure() ? "443" : "80");
    var bracketed = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    return Proxy.parse(bracketed + ":" + port, scheme + ".proxyHost");
  }

  private String variable(String name) {
    return settings
        .getOrDefault(name, settings.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }

  private boolean isExempt(Target service) {
    var host = service.host().toLowerCase(Locale.ROOT);
    var patterns = settings.getOrDefault("http.nonProxyHosts", "").toLowerCase(Locale.ROOT);
    var entries = "localhost,127.0.0.0/8,::1," + variable("no_proxy").toLowerCase(Locale.ROOT);
    return Stream.of(patterns.split("\\|", -1)).anyMatch(pattern -> matchesPattern(host, pattern))
        || Stream.of(entries.split("[,\\s]+", -1))
            .anyMatch(entry -> matchesEntry(host, service.port(), entry));
  }

  private static boolean matchesPattern(String host, String pattern) {
    return host.matches(Pattern.quote(pattern.strip()).replace("*", "\\E.*\\Q"));
  }

  /** An entry is a star, a domain with all below it, an address or a subnet, and perhaps a port. */
  private static boolean matchesEntry(String host, int port, String entry) {
    var hosts =
        NetUtil.isValidIpV6Address(entry) ? entry : entry.replaceFirst(":" + port + "$", "");
    var address = NetUtil.createInetAddressFromIpAddressString(host);
    if (hosts.equals("*")) {
      return true;
    } else if (address == null) {
      var domain = hosts.replaceFirst("^\\*?\\.", "");
      return !domain.isEmpty() && (host.equals(domain) || host.endsWith("." + domain));
    }
    var parts = hosts.split("/(?=[0-9]{1,3}$)", 2);
    var network = NetUtil.createInetAddressFromIpAddressString(parts[0]);
    if (network == null || parts.length == 1) {
      return address.equals(network);
    }
    return new IpSubnetFilterRule(network, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT)
        .matches(new InetSocketAddress(address, port));
  }
}
