package dev.fermata.stubs;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Tidewell's outside services. Each has one operation. */
public enum Service {
  SUPPLIER("quote"),
  CREDIT("check"),
  APPROVER("approve"),
  AUDITOR("report");

  private final String operation;

  Service(String operation) {
    this.operation = operation;
  }

  public String operation() {
    return operation;
  }

  /** The name under which a program is told where the service is. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Optional<Service> labelled(String label) {
    return Stream.of(values()).filter(service -> service.label().equals(label)).findAny();
  }
}
