package dev.fermata.client;

import static dev.fermata.client.Requests.encode;

/**
 * A name and a value that a workflow has given itself with {@code flow.label}.
 *
 * @param name such as {@code approver}
 * @param value such as {@code dana}
 */
public record Label(String name, String value) {
  String asParameter() {
    return "label." + encode(name) + "=" + encode(value);
  }
}
