package dev.fermata.node.transport;

/** A host and a port, written {@code host:port}, with an IPv6 host in brackets. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "'%s:%d' needs a host, and a port from 1 to 65535".formatted(host, port));
    }
  }

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    var port = text.substring(colon + 1);
    if (colon < 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not of the form HOST:PORT");
    }
    return new Address(text.substring(0, colon).replaceAll("^\\[|]$", ""), Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
